package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/protocol"
)

type unfundedRoute struct {
	name, victim string
	money        protocol.Amount // The victim's, on each ledger.
	hops         []protocol.Hop  // The first is never paid.
	noLastLetter bool
}

// A's wallet sends one Lock, and never locks a cent of its own. The escrow that is locked early pays a connector, which forwards it like any other.
func TestAWalletWithNoMoneyLocksNoMoreThanAQuarter(t *testing.T) {
	for _, test := range []unfundedRoute{
		{"control: straight to a customer", "c", 100_000, []protocol.Hop{{Ledger: "A", Payee: "c"}, {Ledger: "B", Payee: "0"}}, false},
		{"round and round one connector", "c", 100_000, []protocol.Hop{
			{Ledger: "A", Payee: "c"}, {Ledger: "B", Payee: "c"}, {Ledger: "A", Payee: "c"}, {Ledger: "B", Payee: "c"}, {Ledger: "A", Payee: "c"}, {Ledger: "B", Payee: "0"},
		}, false},
		{"on to a smaller one", "small", 37_000, []protocol.Hop{{Ledger: "A", Payee: "c"}, {Ledger: "B", Payee: "small"}, {Ledger: "A", Payee: "0"}}, false},
	} {
		t.Run(test.name, func(t *testing.T) { test.lock(t, 22_000) })
	}
}

// The wallet leaves out the receiver's letter, so that the route looks one connector shorter than it is.
func TestAWalletCannotHideAConnectorFromItsAllowance(t *testing.T) {
	hops := []protocol.Hop{{Ledger: "A", Payee: "c"}, {Ledger: "B", Payee: "small"}, {Ledger: "A", Payee: "0"}}
	unfundedRoute{victim: "small", money: 37_000, hops: hops, noLastLetter: true}.lock(t, 22_000)
}

// The two escrows together are within a quarter of c's money, but the second is a third of the smaller connector's.
func TestAWalletWithNoMoneyLocksNoMoreThanAQuarterOfASmallerConnectors(t *testing.T) {
	hops := []protocol.Hop{{Ledger: "A", Payee: "c"}, {Ledger: "B", Payee: "small"}, {Ledger: "A", Payee: "0"}}
	unfundedRoute{victim: "small", money: 37_000, hops: hops}.lock(t, 12_000)
}

func (test unfundedRoute) lock(t *testing.T, amount protocol.Amount) {
	s := newStory(t, lines(t, "ledger A\nledger B\nconnector c on=(A,B) money=100000\nconnector small on=(A,B) money=37000 fee=2"))
	defer s.close()
	defer func() {
		if err := asError(recover()); err != nil {
			t.Fatal(err)
		}
	}()
	for _, l := range lines(t, "pay for-a-charter amount=1\nsettle\nwait 2s") {
		s.step(l)
	}
	thief := &theft{machine: s.named[walletOf("A")], name: "unfunded"}
	plan := &protocol.Plan{
		Origin: thief.Name, Slot: protocol.Slot{Payer: "0", Key: protocol.KeyOf(thief.name)}, First: test.hops[0],
		Terms: protocol.Terms{Mode: protocol.Atomic, Committee: s.audit.committee(), Deadline: s.now.Add(39 * time.Second), Receiver: protocol.PublicKey{1}.Key()},
	}
	plan.First.Amount = amount
	for i, hop := range test.hops[1:] {
		hop.Amount = plan.First.Amount - 2*protocol.Amount(i+1)
		plan.Legs = append(plan.Legs, protocol.Leg{Out: hop, Destination: []string{"A", "B", ""}[i/2], Sender: uint64(i), Receiver: uint64(i)})
		plan.Readers = append(plan.Readers, s.named[test.hops[i].Payee].Reader(s.now))
	}
	plan.Legs[0].Consent, plan.Readers = &plan.Readers[0], append(plan.Readers, thief.Key)
	attempt := protocol.NewPostbox(thief.key()).Attempt(plan)
	if route := &attempt.Locks[0].Route; test.noLastLetter {
		route.Letters = route.Letters[:len(route.Letters)-1]
	}
	thief.order(&attempt.Terms)
	thief.tell(s.named["c"], attempt.Locks[0])
	s.runUntil(s.now.Add(30 * time.Second))

	held := map[string]protocol.Amount{}
	for _, e := range s.audit.shown {
		if e.State == protocol.Prepared && e.Payer == test.victim {
			held[e.ledger] += e.Amount
		}
	}
	if text := fmt.Sprintf("after 30 s, %s has %v locked, of %d on each ledger", test.victim, held, test.money); max(held["A"], held["B"]) > test.money/4 {
		t.Error("with none of the wallet's money,", text)
	} else {
		t.Log(text)
	}
}
