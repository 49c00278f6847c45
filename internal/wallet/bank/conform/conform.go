// Package conform checks a bank's core against the contract, by the calls that a wallet would make.
package conform

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/relay/client/banking"
)

const (
	// stake is what each rule credits to the account before it begins. It is debited again afterwards.
	stake = 100
	// A call that is pending is repeated after a pause, for as long as a wallet would.
	pause, patience = 50 * time.Millisecond, 10 * time.Second
)

// Check tries each rule of the contract on an account that nothing else is using, and yields it with what the core did wrong, or nil.
// A core that keeps the rules is left with the balances that it had. stranger is the same core, reached with a wrong secret.
func Check(ctx context.Context, core, stranger banking.Core, account string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		t := &trial{ctx: ctx, core: core, account: account}
		if t.lookUp(); !yield("It answers a look-up of the account, with a signature.", t.err) || t.err != nil {
			return
		}
		for _, rule := range rules {
			t := &trial{ctx: ctx, core: core, stranger: stranger, account: account, run: "check-" + strings.ToLower(rand.Text())}
			if !yield(rule.name, t.play(rule.try)) {
				return
			}
		}
	}
}

var (
	reserved  = banking.Answer{State: banking.Reserved}
	released  = banking.Answer{State: banking.Released}
	committed = banking.Answer{State: banking.Committed}
)

func refused(why string) banking.Answer { return banking.Answer{Refusal: why} }

var rules = []struct {
	name string
	try  func(*trial)
}{
	{"A request with a wrong signature does nothing.", func(t *trial) {
		_, _ = t.stranger.Do(t.ctx, []banking.Call{t.call(banking.Reserve, "a", -10)}) // It could not verify an answer anyway.
		t.has(stake, 0)
	}},
	{"An unknown account is refused.", func(t *trial) {
		t.want(refused(banking.UnknownAccount), banking.Call{Do: banking.LookUp, Account: t.run})
		t.want(refused(banking.UnknownAccount), of(t.run, t.call(banking.Reserve, "a", 10)))
	}},
	{"A screening is approved or refused, and changes nothing.", func(t *trial) {
		call := t.call(banking.Screen, "a", -10)
		call.ID, call.Ticket, call.Parties = "", "", `{"beneficiary":{"name":"佐藤 花子"}}`
		got := t.do(call)[0]
		t.require((got.State == banking.Approved) != (got.Refusal != ""), "it is answered %+v", got)
		t.has(stake, 0)
	}},
	{"A reserve sets money aside once, and a commit debits its own amount once.", func(t *trial) {
		t.want(reserved, t.call(banking.Reserve, "a", -60), t.call(banking.Reserve, "a", -60))
		t.has(stake-60, 60)
		t.want(committed, t.call(banking.Commit, "a", -45), t.call(banking.Commit, "a", -45))
		t.has(stake-45, 0)
	}},
	{"A reserve of more than is available is refused.", func(t *trial) {
		t.want(reserved, t.call(banking.Reserve, "a", -1))
		t.want(refused(banking.InsufficientFunds), t.call(banking.Reserve, "b", -t.began.Available-stake))
		t.has(stake-1, 1)
	}},
	{"A reserve with another ticket is refused.", func(t *trial) {
		t.want(reserved, t.call(banking.Reserve, "a", -10))
		t.want(refused(banking.KeyReused), t.call(banking.Reserve, "a", -20))
		t.has(stake-10, 10)
	}},
	{"A release frees the money, and its ID is never reserved again.", func(t *trial) {
		t.want(reserved, t.call(banking.Reserve, "a", -10))
		t.want(released, t.call(banking.Release, "a", 0), t.call(banking.Release, "a", 0), t.call(banking.Reserve, "a", -10))
		t.has(stake, 0)
	}},
	{"A release may overtake its reserve.", func(t *trial) {
		t.want(released, t.call(banking.Release, "a", 0), t.call(banking.Reserve, "a", -10))
		t.has(stake, 0)
	}},
	{"A commit overrides a release, and nothing undoes a commit.", func(t *trial) {
		t.want(released, t.call(banking.Release, "a", 0))
		t.want(committed, t.call(banking.Commit, "a", -10), t.call(banking.Release, "a", 0), t.call(banking.Reserve, "a", -10), t.call(banking.Commit, "a", -10))
		t.has(stake-10, 0)
	}},
	{"A reserve of any amount is answered with its ID's state, if that has ended.", func(t *trial) {
		t.want(released, t.call(banking.Release, "a", 0))
		t.want(committed, t.call(banking.Commit, "b", -10))
		t.want(released, t.call(banking.Reserve, "a", -banking.Unpayable))
		t.want(committed, t.call(banking.Reserve, "b", -banking.Unpayable))
		t.want(refused(banking.InsufficientFunds), t.call(banking.Reserve, "c", -banking.Unpayable), t.call(banking.Reserve, "c", -banking.Unpayable))
		t.has(stake-10, 0)
	}},
	{"An incoming payment is credited only by its commit.", func(t *trial) {
		t.want(reserved, t.call(banking.Reserve, "a", 10))
		t.has(stake, 0)
		t.want(committed, t.call(banking.Commit, "a", 10), t.call(banking.Commit, "a", 10))
		t.has(stake+10, 0)
	}},
	{"A commit is taken even if it overdraws the account.", func(t *trial) {
		t.want(committed, t.call(banking.Commit, "a", -t.began.Available-stake-1))
		t.has(-t.began.Available-1, 0)
	}},
	{"Commits and releases are taken for the pool, and for an unknown account.", func(t *trial) {
		for i, account := range []string{banking.Pool, t.run} {
			t.want(committed, of(account, t.call(banking.Commit, fmt.Sprint("a", i), 1)), of(account, t.call(banking.Commit, fmt.Sprint("b", i), -1)))
			t.want(released, of(account, t.call(banking.Release, fmt.Sprint("c", i), 0)))
		}
	}},
	{"A look-up of the pool has the total of all commits.", func(t *trial) {
		look := banking.Call{Do: banking.LookUp, Account: banking.Pool}
		got := t.do(look, t.call(banking.Commit, "a", 10), t.call(banking.Commit, "b", -3), look)
		t.require(got[3].Mirror == got[0].Mirror+7, "a credit of 10 and a debit of 3 take its mirror from %d to %d", got[0].Mirror, got[3].Mirror)
	}},
	{"A commit is taken whatever its memo says.", func(t *trial) {
		call := t.call(banking.Commit, "a", 1)
		call.Memo = `'); -- "\%_` + "\r\n\x1b\u202e給与" + strings.Repeat("😀", 58)
		t.want(committed, call)
	}},
	{"The calls of one request are carried out in order.", func(t *trial) {
		inOrder := func(id string) (pending bool) {
			reserve, commit := t.call(banking.Reserve, id, -10), t.call(banking.Commit, id, -10)
			got, err := t.core.Do(t.ctx, []banking.Call{reserve, commit, commit, reserve}) // To ask again would change the order.
			t.require(err == nil, "%w", err)
			pending = id == "new" && err == nil && got[0].State == banking.Pending
			want := []banking.Answer{reserved, committed, committed, committed}
			if pending {
				want[0] = got[0]
			}
			t.require(slices.Equal(got, want), "it answers %+v", got)
			return pending
		}
		left := int64(stake - 10)
		if inOrder("new") { // That does not show when the reserve was carried out, so we try one that has been decided.
			t.want(reserved, t.call(banking.Reserve, "decided", -10))
			inOrder("decided")
			left -= 10
		}
		t.has(left, 0)
	}},
	{"Requests that come together neither post twice nor overdraw.", func(t *trial) {
		t.together(func(int) banking.Call { return t.call(banking.Commit, "a", 10) })
		t.has(stake+10, 0)
		all := t.began.Available + stake + 10
		t.together(func(i int) banking.Call { return t.call(banking.Reserve, fmt.Sprint("b", i), -all) })
		t.has(-t.began.Available, all)
	}},
	{"It takes a full request, and lists just the open reservations, with their tickets.", func(t *trial) {
		var calls []banking.Call
		var want []banking.Reservation
		for i := range banking.MaxCalls + 3 {
			call := t.call(banking.Reserve, fmt.Sprintf("%04d", i), 1)
			if i == 2 {
				call.Ticket = strings.Repeat("t", banking.MaxTicket)
			}
			calls, want = append(calls, call), append(want, banking.Reservation{ID: call.ID, Ticket: call.Ticket})
		}
		t.do(calls...)
		calls[0].Do, calls[1].Do = banking.Commit, banking.Release
		t.do(calls[:2]...)
		got := t.open()
		t.require(slices.Equal(got, want[2:]), "it lists %d of our %d, or has changed a ticket", len(got), len(want)-2)
	}},
}

// A trial is one rule's use of the account. After its first error it does nothing more.
type trial struct {
	ctx            context.Context
	core, stranger banking.Core
	account, run   string
	began          banking.Answer
	reserves       []banking.Call
	err            error
}

func (t *trial) play(rule func(*trial)) error {
	if t.began = t.lookUp(); t.err != nil {
		return t.err
	}
	t.want(committed, t.call(banking.Commit, "stake", stake))
	t.has(stake, 0)
	if t.err == nil {
		rule(t)
	}
	failure := t.err

	t.err = nil
	for i := range t.reserves {
		t.reserves[i].Do, t.reserves[i].Amount, t.reserves[i].Ticket = banking.Release, 0, ""
	}
	t.do(t.reserves...)
	now := t.lookUp()
	if gain := now.Available + now.Reserved - t.began.Available - t.began.Reserved; gain != 0 {
		t.do(t.call(banking.Commit, "undo", -gain))
	}
	if t.has(0, 0); t.err != nil {
		return errors.Join(failure, fmt.Errorf("the account could not be put back as it was: %w", t.err))
	}
	return failure
}

// call is for a credit, or for a debit if the change is negative.
func (t *trial) call(do banking.Verb, name string, change int64) banking.Call {
	c := banking.Call{Do: do, Account: t.account, ID: t.run + "-" + name, Incoming: change > 0, Amount: max(change, -change), Counterparty: "check:check", Memo: "relay bank check"}
	if do == banking.Reserve {
		c.Ticket = fmt.Sprint("ticket", change)
		t.reserves = append(t.reserves, c)
	}
	return c
}

func of(account string, c banking.Call) banking.Call {
	c.Account = account
	return c
}

func (t *trial) require(ok bool, format string, args ...any) {
	if !ok && t.err == nil {
		t.err = fmt.Errorf(format, args...)
	}
}

func (t *trial) do(all ...banking.Call) (answers []banking.Answer) {
	for calls := range slices.Chunk(all, banking.MaxCalls) {
		if t.err == nil {
			var some []banking.Answer
			some, t.err = t.decide(calls)
			answers = append(answers, some...)
		}
	}
	if t.err != nil {
		return make([]banking.Answer, len(all))
	}
	return answers
}

// decide makes a request, and then asks again about each reserve and screening that is pending, as a wallet does.
func (t *trial) decide(calls []banking.Call) ([]banking.Answer, error) {
	answers, err := t.core.Do(t.ctx, calls)
	for giveUp := time.Now().Add(patience); err == nil && time.Now().Before(giveUp); {
		var places []int
		var again []banking.Call
		for i, c := range calls {
			if answers[i].State == banking.Pending && (c.Do == banking.Reserve || c.Do == banking.Screen) {
				places, again = append(places, i), append(again, c)
			}
		}
		if again == nil {
			break
		}
		time.Sleep(pause)
		var later []banking.Answer
		later, err = t.core.Do(t.ctx, again)
		for i, a := range later {
			answers[places[i]] = a
		}
	}
	return answers, err
}

// want makes a request of each call.
func (t *trial) want(answer banking.Answer, calls ...banking.Call) {
	for _, c := range calls {
		got := t.do(c)[0]
		t.require(got.State == answer.State && got.Refusal == answer.Refusal,
			"to a %s it answers %q, and should answer %q", c.Do, got.Refusal+string(got.State), answer.Refusal+string(answer.State))
	}
}

func (t *trial) together(call func(int) banking.Call) {
	var requests errgroup.Group
	for i := range 8 {
		calls := []banking.Call{call(i)}
		requests.Go(func() (err error) {
			for range 20 { // A core may fail requests that conflict.
				if _, err = t.decide(calls); err == nil {
					break
				}
			}
			return err
		})
	}
	err := requests.Wait()
	t.require(err == nil, "%w", err)
}

func (t *trial) lookUp() banking.Answer {
	got := t.do(banking.Call{Do: banking.LookUp, Account: t.account})[0]
	t.require(got.Refusal == "", "it refuses to look %s up, as %q", t.account, got.Refusal)
	return got
}

// has compares the account with what it had at first.
func (t *trial) has(available, reserved int64) {
	got, available, reserved := t.lookUp(), t.began.Available+available, t.began.Reserved+reserved
	t.require(got.Available == available && got.Reserved == reserved,
		"the account has %d available and %d reserved, and should have %d and %d", got.Available, got.Reserved, available, reserved)
}

func (t *trial) open() []banking.Reservation {
	all, err := banking.AllReservations(t.ctx, t.core)
	t.require(err == nil, "%w", err)
	return slices.DeleteFunc(all, func(r banking.Reservation) bool { return !strings.HasPrefix(r.ID, t.run) })
}
