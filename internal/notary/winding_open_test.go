package notary_test

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/notary/committee/windup"
	"example.com/relay/internal/notary/store"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

func TestWalletsAreToldThatACommitteeIsWoundUp(t *testing.T) {
	f := newForest(t, 4, nobody)
	f.windUp(0, 1, 2, 3)
	f.grow(time.Second)
	for member := range f.members {
		if !slices.Contains(f.charters(member).Ended, f.committee.ID()) {
			t.Errorf("n%d does not say so", member)
		}
	}
}

func TestLockedPaymentsKeepOutNoneThatCanBeDecided(t *testing.T) {
	slow.Test(t)
	f := newForest(t, 4, nobody)
	f.stall()
	var locked []protocol.Terms
	var answers []*protocol.Submit
	for range 5000 {
		p := f.due("one saw it")
		locked, answers = append(locked, p), append(answers, f.submit(p, true))
	}
	for i, batch := range f.cast.batches(answers, false, 0) {
		f.send("ledger", f.names[i%3], batch)
	}
	last := f.due("none saw it")
	f.grow(3 * time.Second)
	f.kill(3)
	f.windUp(0, 1, 2)
	f.grow(time.Second)
	for some := range slices.Chunk(locked, protocol.MaxAsk) {
		for _, name := range f.names {
			f.send("ledger", name, ask(some...))
		}
		f.grow(time.Second)
	}
	f.grow(5 * time.Second)
	if !f.certifies(last, 30*time.Second) {
		t.Error("a payment that needs no word of n3's has no certificate")
	}
}

// Every ruling is a row on the disk for good.
func TestAMemberCannotHaveTheOthersRuleOnMadeUpPayments(t *testing.T) {
	f := newForest(t, 4, 0)
	f.stall()
	p := f.due("made up")
	f.grow(3 * time.Second)
	f.windUp(1, 2, 3)
	for range 6 {
		f.grow(time.Second)
		for _, name := range f.names[1:] {
			f.send("n0", name, &windup.Inquiry{Terms: p})
		}
	}
	for i, m := range f.members[1:] {
		if m.disk.Get(store.Rulings.PaymentKey(p.Committee, p.ID(), p.Deadline)) != nil {
			t.Errorf("n%d has ruled", i+1)
		}
	}
	f.wantCertified(p, "abort")
}
