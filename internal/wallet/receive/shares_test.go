package receive

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/receive/submit"
	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/protocol"
)

// incoming is the last hop of a payment from a customer of B's wallet to our account 0.
func incoming(sender string, n int, ledgers ...string) (protocol.Escrow, *protocol.Invite) {
	terms, details := madeUp("0")
	details.Sender.Account, details.Memo = sender, fmt.Sprint(n)
	terms.Details = details.Digest()
	e := protocol.Escrow{ID: protocol.EscrowID(details.Digest()), Prepare: protocol.Prepare{Payee: "0", Amount: details.Amount, Terms: terms}}
	letter := postboxOfB.Seal(terms.Signer(), terms.ID(), e.ID, &protocol.Invitation{Details: details, Ledgers: ledgers})
	e.Route = protocol.Route{Origin: "B/wallet", Letters: [][]byte{letter}}
	return e, &protocol.Invite{Terms: terms, Details: details}
}

var postboxOfB = protocol.NewPostbox(wallettest.Key("B/wallet"))

func accepting(t *testing.T) *counter {
	c := newCounter(t)
	c.Round("B/wallet", wallettest.Charter(clock.Add(time.Hour)))
	c.SetAutoAccept("0", true)
	return c
}

func TestDustIsSignedForInItsTurnAndWithinOurQuota(t *testing.T) {
	c := accepting(t)
	var escrows []protocol.Escrow
	for i := range 4 * roundWork {
		dust, _ := incoming("flood", i)
		escrows = append(escrows, dust)
	}
	other, _ := incoming("other", 0)
	c.submits.Charge(clock, submit.Burst-1, 0)
	c.Show(append(escrows, other)...)
	submits := submitted(c)
	if len(submits) != roundWork || !slices.ContainsFunc(submits, func(m protocol.Response) bool { return m.Terms == other.Terms }) {
		t.Errorf("the first round signed for %d, which should be %d with the other sender's among them", len(submits), roundWork)
	}
	if c.Round(""); len(c.Sent) > 0 {
		t.Error("it goes on beyond its quota")
	}
	if c.At(100 * time.Millisecond); len(submitted(c)) != roundWork {
		t.Error("it does not go on once it has quota again")
	}
}

func TestOneSendersOverdueVerdictShutsOutNobodyElse(t *testing.T) {
	c := accepting(t)
	overdue := func(sender string, by time.Duration) {
		e, _ := incoming(sender, 0)
		c.Show(e)
		c.At(by)
	}
	answerTo := func(sender string) protocol.Refusal {
		_, invite := incoming(sender, 1)
		c.Round("B/wallet", invite)
		return sent[*protocol.Answer](c)[0].Refusal
	}
	overdue("flood", 10*time.Second)
	if its, others := answerTo("flood"), answerTo("other"); its != protocol.Unavailable || others != protocol.OK {
		t.Errorf("it is told %q, and another sender %q", its, others)
	}
	overdue("second", 10*time.Second)
	if others := answerTo("other"); others != protocol.Unavailable {
		t.Errorf("with two senders' verdicts overdue, a third is told %q", others)
	}
}

func TestASenderCannotSpoilOurSubmission(t *testing.T) {
	c := accepting(t)
	e, _ := incoming("0", 0, slices.Repeat([]string{"A"}, protocol.MaxHops+1)...)
	if c.Show(e); !slices.Equal(submitted(c)[0].Ledgers, []string{"A"}) {
		t.Errorf("it passes on %v", submitted(c)[0].Ledgers)
	}
}

func TestOneSenderCannotUseUpItsWalletsLookups(t *testing.T) {
	c := accepting(t)
	invite := func(sender, receiver string) {
		terms, details := madeUp(receiver)
		details.Sender.Account = sender
		terms.Details = details.Digest()
		c.Round("B/wallet", &protocol.Invite{Terms: terms, Details: details})
	}
	for i := range 2 * maxLookups {
		invite("flood", fmt.Sprint("nobody", i))
	}
	if invite("other", "alice"); len(requests[*protocol.GetBalance](c)) != 1 {
		t.Errorf("another sender's receiver is not looked up: %+v", c.Sent[0])
	}
}

func TestALateSignatureIsRepeatedWhileThereIsStillTime(t *testing.T) {
	c := accepting(t)
	e, _ := incoming("0", 0)
	left := e.Terms.Deadline.Sub(clock)
	c.Step(clock.Add(left-500*time.Millisecond), "A/0", &protocol.Changes{Stream: 1, Live: true, Escrows: []protocol.Escrow{e}})
	for _, early := range []time.Duration{500 * time.Millisecond, 250 * time.Millisecond} {
		if c.At(left - early); len(submitted(c)) != 1 {
			t.Errorf("%v before the deadline it does not send the signature", early)
		}
	}
}

func TestAWithdrawalThatOurLedgerRefusesIsForgotten(t *testing.T) {
	c := accepting(t)
	terms, details := madeUp("0")
	terms.Deadline = clock.Add(customer.MaxDeadline / 2)
	c.Round("B/wallet", &protocol.Withdraw{Terms: terms, Invitation: protocol.Invitation{Details: details}})
	o := weak.Make(c.offers[terms.ID()])
	c.answerBars(protocol.OverLimit)
	c.At(time.Minute)
	if runtime.GC(); o.Value() != nil {
		t.Error("it is still in memory, and in nobody's room")
	}
	runtime.KeepAlive(c)
}

func TestAWalletGainsNoWithdrawalsByInventingSenders(t *testing.T) {
	c, submits := accepting(t), 0
	for i := range 2 * withdrawalBurst {
		terms, details := madeUp("0")
		details.Sender.Account = fmt.Sprint("invented", i)
		terms.Details = details.Digest()
		c.Round("B/wallet", &protocol.Withdraw{Terms: terms, Invitation: protocol.Invitation{Details: details}})
		c.answerBars(protocol.OK)
		submits += len(submitted(c))
	}
	c.At(submit.LongestGap) // The last batch.
	if submits += len(submitted(c)); submits != withdrawalBurst {
		t.Errorf("it spent %d of its quota with the notary", submits)
	}
}

// Answers to bills come by the same call, also for an account that accepts automatically.
func TestDustThatIsAnsweredByACallWaitsItsTurn(t *testing.T) {
	for _, automatic := range []bool{false, true} {
		c := accepting(t)
		c.SetAutoAccept("0", automatic)
		c.NeverAutoAccept = func(string) bool { return true }
		var escrows []protocol.Escrow
		for i := range 4 * roundWork {
			dust, _ := incoming("flood", i)
			escrows = append(escrows, dust)
		}
		other, _ := incoming("other", 0)
		escrows = append(escrows, other)
		c.Show(escrows...)
		c.submits.Charge(clock, 0, submit.BytesBurst)
		for _, e := range escrows {
			if refusal := c.Decide(e.Terms.ID(), "", true); refusal != nil {
				t.Fatal(refusal)
			}
		}
		told := map[string]bool{}
		c.WhenSent(func() { told["other"] = true }, other.Terms.ID())
		c.WhenSent(func() { told["flood"] = true }, escrows[len(escrows)-2].Terms.ID())
		var answers []protocol.Response
		round := func(later time.Duration) {
			effects := c.Counter.Ready(clock.Add(later))
			for _, e := range effects.Send {
				if m, ok := e.Message.(*protocol.Submit); ok {
					answers = append(answers, m.Responses()...)
				}
			}
			for _, news := range effects.Notify {
				if sent, ok := news.(Sent); ok {
					sent()
				}
			}
		}
		round(0)
		if len(answers) != 1 || len(told) > 0 {
			t.Fatalf("with no quota left, %d answers were sent, and callers were told: %v", len(answers), told)
		}
		round(100 * time.Millisecond)
		if !slices.ContainsFunc(answers, func(a protocol.Response) bool { return a.Terms == other.Terms }) || !told["other"] || told["flood"] {
			t.Errorf("%d were sent, which should include the other sender's; callers were told: %v", len(answers), told)
		}
		for later := 100 * time.Millisecond; !told["flood"] && later < time.Minute; later += submit.LongestGap {
			round(later)
		}
		if !told["flood"] || len(answers) < len(escrows) {
			t.Errorf("in the end %d of %d were sent", len(answers), len(escrows))
		}
	}
}
