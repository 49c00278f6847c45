package notary_test

import (
	"testing"
	"time"

	"example.com/relay/internal/notary/store"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

func TestAPaymentGetsItsVerdictThoughASilentMembersYesIsPruned(t *testing.T) {
	bugs.Open(t, 3480, bugs.Always)
	f, p := withASilentMembersYesPruned(t)
	if !f.certifies(p, 30*time.Second) {
		t.Fatalf("it gets no certificate: %+v", f.seat(1).Locked)
	}
	f.want(p, "execute")
}

func TestANotaryThatLosesItsDiskAfterAWindingUpIsReadyUnattended(t *testing.T) {
	bugs.Open(t, 2314, bugs.Always)
	a, _ := newArchived(t)
	a.windUpAndWipe()
	a.untilReady(0, time.Minute)
}

// A member copies a retired committee's closings only once it has heard of that committee. The last message of each peer's answer is 50 ms late.
func TestAMemberThatLosesItsFolderHearsOfEveryRetiredCommitteeAtOneStart(t *testing.T) {
	bugs.Open(t, 6130, bugs.Always)
	const generations = 700
	a := newAging(t, 4)
	charter := a.charters(0).Charters[0]
	for range generations {
		c := &charter.Committee
		c.Founded, charter.Founders = c.Founded.Add(-time.Hour), nil
		for i, name := range a.names {
			charter.Founders = append(charter.Founders, protocol.Vote{Member: i, Signature: a.keys[name].Sign(c.ID().Founding())})
		}
		for _, m := range a.members[1:] {
			m.disk.Write(store.Change{Key: store.Retired.Key(c.ID()), Value: wire.Encode(&charter)})
		}
	}
	for i := 1; i < len(a.members); i++ {
		a.start(i, a.members[i].disk)
	}
	a.run(5 * time.Second)
	var late []input
	a.tamper = func(from, to string, m wire.Value) wire.Value {
		if _, last := m.(*protocol.Charters); last && to == "n0" {
			late = append(late, input{from, m})
			return nil
		}
		return m
	}
	a.wipe(0)
	a.run(50 * time.Millisecond)
	a.tamper, a.members[0].inbox = nil, append(a.members[0].inbox, late...)
	if a.run(15 * time.Second); a.status(0).Retired != generations {
		t.Errorf("it knows %d of the %d retired committees", a.status(0).Retired, a.status(1).Retired)
	}
}
