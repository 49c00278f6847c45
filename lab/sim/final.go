package sim

import (
	"slices"
	"strconv"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// recovery is how long a healed network may take to end a payment whose time is up.
const recovery = 15 * time.Second

// An inspector is the ledgers' operator. No fault touches it. It watches every
// escrow, so that the audit overhears them all, and it questions single replicas.
type inspector struct {
	out     node.Outbox
	ledgers *ledgerclient.Set
	answers []func(*protocol.Reply)
}

// ownTags tells the inspector's questions from those of its ledger clients.
const ownTags = 1 << 32

func (a *audit) open() node.Core {
	i := new(inspector)
	a.inspector, i.ledgers = i, ledgerclient.NewSet(a.directory, &i.out)
	for _, l := range a.directory.Ledgers {
		i.ledgers.Of(l.ID).Watch(protocol.Watch{}, func(*protocol.Changes) {})
	}
	return i
}

func (i *inspector) Step(now protocol.Instant, from string, input any) {
	if m, ok := input.(*protocol.Reply); ok && m.Tag >= ownTags {
		i.answers[m.Tag-ownTags](m)
		return
	}
	i.ledgers.Step(now, from, input)
}

func (i *inspector) Ready(now protocol.Instant) node.Effects {
	i.ledgers.Ready(now)
	return i.out.Take()
}

// ask repeats a question to one replica until take is content with the answer.
func ask[T wire.Value](replica *machine, question wire.Value, take func(T) bool) {
	i, done := replica.audit.inspector, false
	request := &protocol.Request{Tag: ownTags + uint64(len(i.answers)), Body: question}
	i.answers = append(i.answers, func(r *protocol.Reply) {
		if answer, ok := r.Body.(T); ok && !done {
			done = take(answer)
		}
	})
	var repeat func()
	repeat = func() {
		if !done {
			i.out.Send(replica.Name, request)
			replica.named[operator].process.roundBy(replica.now)
			replica.after(200*ms, repeat)
		}
	}
	repeat()
}

// settle waits for every payment to end.
func (a *audit) settle() {
	var open string
	healed := a.now
	for !a.await(time.Second, func() bool { open = a.unfinished(); return open == "" }) {
		if a.now.Sub(max(healed, a.lastDue())) > recovery {
			a.breach("every payment ends", "%s", open)
		}
	}
}

// finish waits for everything to end, once every fault has, and checks what is left.
func (a *audit) finish() {
	a.settle()
	if a.spec.flooders == nil { // No replica has failed, and their histories are long.
		a.checkReplicas()
	}
	unreported := func(d deed) bool { return a.reported[d] == "" }
	if !a.await(recovery, func() bool { return !slices.ContainsFunc(a.losses, unreported) }) {
		loss := a.losses[slices.IndexFunc(a.losses, unreported)]
		a.breach("a loss is reported", "%s said nothing of %.8s", loss.node, loss.payment)
	}
	for d := range a.reported {
		if a.deeds[d] == "" && !slices.Contains(a.losses, d) {
			a.breach("a loss is reported", "%s lost nothing on %.8s", d.node, d.payment)
		}
	}
	a.checkDrained()
	a.checkFees(a.shown)
	a.counts["losses beyond the bounds"] += len(a.losses)
	for _, o := range a.orders {
		a.checkOrder(o)
	}
}

// unfinished names something that is still under way, if anything is.
func (a *audit) unfinished() string {
	for _, e := range a.shown {
		if e.State == protocol.Prepared {
			return e.ledger + " still holds " + describe(&e.Escrow)
		}
	}
	for _, o := range a.orders {
		if o.waiting > 0 {
			return o.Key + " has no final answer"
		}
	}
	return ""
}

// lastDue is the latest deadline or expiry, on the slowest clock.
func (a *audit) lastDue() (last protocol.Instant) {
	for _, e := range a.shown {
		last = max(last, e.Terms.Deadline, e.Expiry)
	}
	for _, o := range a.orders {
		last = max(last, protocol.InstantOf(o.Deadline))
	}
	return last
}

func (a *audit) checkOrder(o *order) {
	delivered := slices.ContainsFunc(a.shown, func(e *entry) bool { return e.order == o && e.State == protocol.Executed && e.delivers() })
	locked := func(e *entry) bool { return e.order == o && e.State != protocol.Voided }
	switch answer := o.answer; {
	case answer == nil || !answer.State.Final():
		a.counts["orders, key_reused"]++
	case answer.State == client.Paid && !delivered:
		a.breach("a sender is charged only if the receiver is paid", "%s", o.Key)
	case answer.State == client.Paid:
		a.counts["orders, paid "+string(answer.Mode)]++
		a.counts["orders, paid on a later attempt"] += min(answer.Attempt, 1)
	case answer.State == client.Refused && slices.ContainsFunc(a.shown, locked):
		a.breach("a refused payment locked nothing", "%s", o.Key)
	case o.sure:
		a.breach("a sound payment is paid", "%s was %s: %v", o.Key, answer.State, answer.Failure)
	default:
		a.counts["orders, "+string(answer.State)+" "+answer.Failure.Code]++
	}
}

// checkReplicas expects every replica to have all that was ever shown, and the balances that follow from it.
func (a *audit) checkReplicas() {
	unshown, reached := map[place]bool{}, map[*machine]uint64{}
	behind := a.all(config.Replica)
	for _, replica := range a.all(config.Replica) {
		ask(replica, &protocol.ExportBalances{}, func(m *protocol.Balances) bool {
			for _, e := range a.shown {
				if e.ledger == replica.Ledger && (e.Cursor > m.Cursor || e.State == protocol.Prepared) {
					return false
				}
			}
			if _, shown := a.places[place{replica.Ledger, m.Cursor}]; !shown && m.Cursor > 0 && !unshown[place{replica.Ledger, m.Cursor}] {
				// No stream shows a wallet's records, so it has ended if nothing else follows.
				ask(replica, &protocol.Export{After: a.ledgers.Of(replica.Ledger).Cursor()}, func(rest *protocol.Page) bool {
					if !rest.More && !slices.ContainsFunc(rest.Escrows, func(e protocol.Escrow) bool { return !e.IsRecord() }) {
						unshown[place{replica.Ledger, rest.Next}] = true
						if slices.ContainsFunc(a.shown, func(e *entry) bool { // A ledger leaves a cursor unused after a payment between two customers.
							return e.ledger == replica.Ledger && e.Cursor == m.Cursor-1 && e.Terms.Mode != protocol.Plain && a.named[e.Payer] == nil && a.named[e.Payee] == nil
						}) {
							unshown[place{replica.Ledger, m.Cursor}] = true
						}
					}
					return true
				})
				return false
			}
			reached[replica] = m.Cursor
			a.checkBalances(replica, m)
			a.checkHistory(replica, 0, map[protocol.EscrowID]bool{}, m.Cursor, func() {
				behind = slices.DeleteFunc(behind, func(other *machine) bool { return other == replica })
			})
			return true
		})
	}
	if !a.await(recovery, func() bool { return len(behind) == 0 }) {
		a.breach("every replica catches up", "%s has not", behind[0].Name)
	}
	for _, replica := range a.all(config.Replica) { // Only its peers show that it lacks a wallet's last records.
		for _, peer := range a.replicas(replica.Ledger) {
			if want := reached[peer]; reached[replica] < want {
				ask(replica, &protocol.ExportBalances{}, func(m *protocol.Balances) bool {
					reached[replica] = m.Cursor
					return m.Cursor >= want
				})
				if !a.await(recovery, func() bool { return reached[replica] >= want }) {
					a.breach("every replica catches up", "%s lacks records that %s has", replica.Name, peer.Name)
				}
			}
		}
	}
}

func (a *audit) checkBalances(replica *machine, m *protocol.Balances) {
	want := map[string]protocol.Amount{}
	for i := range customers {
		want[strconv.Itoa(i)] = customerBalance
	}
	for _, account := range replica.config.Ledger.Accounts {
		want[account.Name] = account.Balance
	}
	listed := func(name string) bool {
		return slices.ContainsFunc(m.Accounts, func(b protocol.Balance) bool { return b.Account == name })
	}
	for _, e := range a.shown {
		if e.ledger == replica.Ledger && e.State == protocol.Executed {
			want[e.Payer] -= e.Amount
			want[e.Payee] += e.Amount
			if !listed(e.Payer) || !listed(e.Payee) {
				a.breach("a ledger conserves money", "%s lacks an account of %s", replica.Name, describe(&e.Escrow))
			}
		}
	}
	for _, b := range m.Accounts {
		if b.Available != want[b.Account] || b.Available < 0 || b.Held != 0 {
			a.breach("a ledger conserves money", "%s has %+v, and the escrows leave %d", replica.Name, b, want[b.Account])
		}
	}
}

// checkHistory reads a replica's escrows. The audit overhears and compares them; this checks that none is missing.
func (a *audit) checkHistory(replica *machine, after uint64, has map[protocol.EscrowID]bool, through uint64, done func()) {
	ask(replica, &protocol.Export{After: after}, func(page *protocol.Page) bool {
		for _, e := range page.Escrows {
			has[e.ID] = true
		}
		if page.More {
			a.checkHistory(replica, page.Next, has, through, done)
			return true
		}
		for _, e := range a.shown {
			if e.ledger == replica.Ledger && e.Cursor <= through && !has[e.ID] {
				a.breach("what is committed stays", "%s has lost %s", replica.Name, describe(&e.Escrow))
			}
		}
		done()
		return true
	})
}
