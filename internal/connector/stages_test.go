package connector

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// A babbler has both ledgers say anything about one payment, in any order.
type babbler struct {
	*desk
	random  *rand.Rand
	in, out protocol.Escrow
	lock    *protocol.Lock // Nil in universal mode.
	unpaid  bool           // B has said that the slot ended without paying for this payment.
}

func newBabbler(t *testing.T, seed uint64) *babbler {
	b := &babbler{desk: earlyDesk(t), random: rand.New(rand.NewPCG(seed, 0))}
	b.requests, b.askedOf = nil, map[*protocol.Request]string{}
	plan := b.plan(100)
	if seed%2 == 0 {
		plan.Terms.Mode, plan.Terms.Committee, plan.Legs[0].Consent = protocol.Universal, protocol.CommitteeID{}, nil
		plan.First.Expiry, plan.Legs[0].Out.Expiry = plan.Terms.Deadline.Add(time.Hour), plan.Terms.Deadline
	}
	plan.Terms.Receiver = receiver.Public().Key()
	b.in = b.firstHop(plan)
	if b.in.Expiry = plan.First.Expiry; b.in.Terms.NeedsConsents() {
		b.lock = b.postbox.Attempt(plan).Locks[0]
	}
	out := protocol.Prepare{Slot: b.in.Terms.Onward(b.in.ID, "C"), Payee: "1", Amount: 100, Terms: b.in.Terms, Expiry: plan.Legs[0].Out.Expiry}
	b.out = protocol.Escrow{ID: out.On("B"), Prepare: out}
	return b
}

func (b *babbler) oneIn(n int) bool { return b.random.IntN(n) == 0 }

func anyOf[T any](b *babbler, choices ...T) T { return choices[b.random.IntN(len(choices))] }

// escrow returns a ledger's in any state, and sometimes with other terms.
func (b *babbler) escrow(replica string) protocol.Escrow {
	e := map[string]protocol.Escrow{"A/0": b.in, "B/0": b.out}[replica]
	if b.oneIn(4) {
		e.State = anyOf(b, protocol.Executed, protocol.Refunded, protocol.Voided)
		e.Acceptance = anyOf(b, nil, accepted(e.Terms))
	}
	if b.oneIn(12) {
		e.Terms.Deadline++
	}
	paid := e.State == protocol.Executed && e.Terms == b.in.Terms
	b.unpaid = b.unpaid || replica == "B/0" && e.State != protocol.Prepared && !paid
	return e
}

func (b *babbler) answerAny() {
	i := b.random.IntN(len(b.requests))
	r := b.requests[i]
	b.requests = slices.Delete(b.requests, i, i+1)
	reply := &protocol.Reply{Tag: r.Tag}
	if b.oneIn(4) {
		reply.Refusal = anyOf(b, protocol.Busy, protocol.KeyReused, protocol.NoCharter, protocol.DiskFull)
	}
	if b.oneIn(3) {
		reply.Body = new(b.escrow(b.askedOf[r]))
	}
	b.step(b.askedOf[r], reply)
}

func (b *babbler) babble() {
	replica := anyOf(b, "A/0", "B/0")
	switch n := b.random.IntN(20); {
	case n == 0:
		b.clock = b.clock.Add(anyOf(b, 60*time.Millisecond, time.Second))
		b.step("", nil)
	case n == 1:
		b.step(replica, anyOf[any](b, node.Down{}, &protocol.Leading{Term: 1, Era: b.accounts[replica[:1]].ledger.Era()}))
	case n == 2:
		b.restore(replica[:1])
	case n == 3 && b.lock != nil:
		b.step(wallet, b.lock)
	case n < 8 || len(b.requests) == 0:
		b.step(replica, &protocol.Changes{Stream: b.streams[replica], Live: !b.oneIn(5), Balance: money, Escrows: []protocol.Escrow{b.escrow(replica)}})
	default:
		b.answerAny()
	}
}

// restore begins a new era, whose stream has yet to catch up.
func (b *babbler) restore(ledger string) {
	era := protocol.Era{ID: protocol.EraID{1, byte(b.random.Uint32())}}
	b.step(ledger+"/0", &protocol.Leading{Term: 1, Era: era.ID})
	b.step(ledger+"/0", &protocol.Eras{Eras: []protocol.Era{era}})
}

// FuzzStages looks for a panic, a reserve that is left over, and a hand-back that the outgoing ledger gave no ground for.
func FuzzStages(f *testing.F) {
	for seed := range uint64(200) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		b := newBabbler(t, seed)
		for range 150 {
			b.babble()
			var reserved protocol.Amount
			for _, f := range b.forwards {
				if f.stage == paying {
					reserved += f.leg.Out.Amount
				}
			}
			if got := b.accounts["B"].reserved; got != reserved {
				t.Fatalf("%d is reserved for payouts of %d", got, reserved)
			}
			if held := b.accounts["B"].pool.Held(); len(b.forwards) == 0 && held != 0 {
				t.Fatalf("the pool holds %d for no forward", held)
			}
			for _, r := range b.requests {
				if _, back := r.Body.(*protocol.HandBack); back && !b.unpaid {
					t.Fatal("it hands back an escrow whose payout may execute")
				}
			}
		}
	})
}
