package notary_test

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/internal/node/maystop"
	"example.com/relay/internal/notary"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/lab/testkit/memstore"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// windUpAndWipe has every member wind the committee up, and n0 then lose its disk.
func (a *aging) windUpAndWipe() {
	for _, m := range a.members {
		a.check(m.core.WindUp(a.committee.ID()))
	}
	a.run(time.Second)
	a.wipe(0)
	a.run(5 * time.Second)
}

func TestANotaryThatLosesItsDiskAfterAWindingUpCopiesTheClosingsAndIsReadyOnItsOperatorsWord(t *testing.T) {
	a, s := newArchived(t)
	a.windUpAndWipe()
	if why := a.members[0].core.Unready(); why == nil || !strings.Contains(why.Error(), "relay admin wind-up "+a.committee.ID().String()) {
		t.Errorf("before the word it says %v", why)
	}
	if seat := a.status(0).Seats[0]; !seat.Deserted || seat.WoundUp || seat.CaughtUp {
		t.Errorf("its seat is %+v", seat)
	}
	a.check(a.members[0].core.WindUp(a.committee.ID()))
	a.untilReady(0, 5*time.Second)
	a.expectAlone(s, 0)
	for i, spare := range []bool{true, false} { // The committee has lost one store, and needs the rest.
		a.members[i].core.AskPeers(protocol.Hash{1})
		if a.run(time.Second); spare != (a.members[i].core.MayStop() == nil) {
			t.Errorf("n%d: %v", i, a.members[i].core.MayStop())
		}
	}
}

func TestAStoreThatIsLostAfterAWindingUpMattersOnlyUntilEveryLedgerHasDone(t *testing.T) {
	m := newModel(t, 4)
	for _, member := range m.members {
		if err := member.core.WindUp(m.committee.ID()); err != nil {
			t.Fatal(err)
		}
	}
	m.run(time.Second)
	m.start(0, memstore.New())
	m.run(15 * time.Second)
	polls := byte(0)
	expect := func(answer *maystop.Answer, refusal string) {
		t.Helper()
		m.heard = func(from string, message wire.Value) {
			if q, ok := message.(*maystop.Question); ok && answer != nil {
				answer.Question = *q
				m.send("ledger", from, answer)
			}
		}
		polls++
		m.members[1].core.AskPeers(protocol.Hash{polls})
		m.run(time.Second)
		if err := m.members[1].core.MayStop(); (err == nil) != (refusal == "") || err != nil && !strings.Contains(err.Error(), refusal) {
			t.Errorf("after %+v it says %v", answer, err)
		}
	}
	during := m.now
	expect(&maystop.Answer{CaughtUp: true, Time: protocol.Never}, "ledgers take escrows under it until")
	m.now = m.now.Add(3 * time.Hour)
	m.run(time.Second)
	expect(nil, "(L)")
	expect(&maystop.Answer{Time: m.now}, "(L)")
	expect(&maystop.Answer{CaughtUp: true, Time: during}, "(L)")
	expect(&maystop.Answer{CaughtUp: true, Time: m.now}, "")
	expect(nil, "(L)")
	if m.members[0].core.Unready() == nil {
		t.Error("the member that has lost its store is ready without its operator's word")
	}
}

// The payment's seal is from the members' votes alone, and the old disks have neither those nor the winding up.
func TestOldDisksInTurnDoNotReviveAWoundUpCommittee(t *testing.T) {
	f := newForest(t, 4, nobody)
	var old []*memstore.Store
	for _, m := range f.members[:3] {
		old = append(old, m.disk.Synced())
	}
	p := f.due("sealed")
	f.poll(p, true)
	f.grow(20 * time.Millisecond)
	f.want(p, "execute")
	f.windUp(0, 1, 2, 3)
	f.grow(3 * time.Second)
	for i, disk := range old {
		f.restart(i, f.on[i], disk)
		if f.grow(3 * time.Second); f.members[i].core.Unready() == nil {
			t.Errorf("n%d is ready, with the seat %+v", i, f.seat(i))
		}
	}
	f.certifies(p, 5*time.Second)
	for i := range old { // Only one is left to say that it has wound the committee up.
		f.restart(i, f.on[i], f.members[i].disk.Synced())
	}
	f.grow(5 * time.Second)
	f.certifies(p, 5*time.Second)
	f.want(p, "execute")
	for i := range old {
		if f.seat(i).CaughtUp {
			t.Errorf("n%d has caught up", i)
		}
	}
}

// Only one member still says that it has wound the committee up, which is too few to be believed.
func TestWipedMembersDoNotCatchUpFromAFrozenMembersLog(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	c := newCluster(t, 4)
	var seats [4]atomic.Pointer[notary.SeatStatus]
	var ordered [4]atomic.Bool
	id := c.committee.ID()
	c.world = func(i int, w *node.World) {
		seats[i].Store(new(notary.SeatStatus))
		w.Wrap = func(core node.Core) node.Core {
			n := core.(*notary.Notary)
			return spy{core, func(any) {
				if ordered[i].Swap(false) {
					if err := n.WindUp(id); err != nil {
						t.Error(err)
					}
				}
				if status := n.Status(); len(status.Seats) > 0 {
					seats[i].Store(&status.Seats[0])
				}
			}}
		}
	}
	poke := func() { c.send(&protocol.WatchVerdicts{}, c.everyone()...) }
	c.start(c.everyone()...)
	c.found()
	c.pay()
	for i := range seats {
		c.until("a member to catch up", poke, func() bool { return seats[i].Load().CaughtUp })
	}
	for i := range 3 {
		ordered[i].Store(true)
		c.until("a winding up", poke, func() bool { return seats[i].Load().WoundUp })
	}
	for _, restarted := range [][]int{{0, 1, 3}, c.everyone()} {
		c.kill(restarted...)
		c.disks[0], c.disks[1] = memdisk.New(), memdisk.New()
		c.start(restarted...)
		c.until("their seats", poke, func() bool { return seats[0].Load().Members != nil && seats[1].Load().Members != nil })
		revived := func() bool { return seats[0].Load().CaughtUp || seats[1].Load().CaughtUp }
		for range 8 {
			poke()
			c.listen(200*time.Millisecond, revived)
		}
		if revived() {
			t.Errorf("after a restart of %v, a wiped member has caught up", restarted)
		}
	}
}

func TestACommitteeThatAQuorumHasWoundUpGetsASuccessor(t *testing.T) {
	m := newModel(t, 4)
	old := m.committee.ID()
	for i, member := range m.members[:3] {
		if err := member.core.WindUp(old); err != nil {
			t.Fatal(err)
		}
		if m.run(2 * time.Second); slices.Contains(m.charters(3).Ended, old) != (i > 0) {
			t.Errorf("after %d have wound it up, the last says that %v have ended", i+1, m.charters(3).Ended)
		}
	}
	m.stalled, m.blocks = true, nil
	m.committee.Founded = m.committee.Founded.Add(time.Hour)
	m.found()
	for i, member := range m.members {
		if seats := member.core.Status().Seats; len(seats) != 2 {
			t.Errorf("n%d has %d seats", i, len(seats))
		}
	}
}

func TestAWoundUpCommitteeDecidesEveryPaymentThoughOneMemberIsSilent(t *testing.T) {
	f := newForest(t, 4, nobody)
	f.stall()
	p := f.due("one saw it")
	f.answer(p, true, 0)
	f.grow(3 * time.Second)
	f.kill(3)
	f.windUp(0, 1, 2)
	if !f.certifies(p, 30*time.Second) {
		t.Error("it stays locked")
	}
}

// The silent member's yes would execute the payment, and it comes back just as the others give up on it.
func TestASilentMemberThatReturnsAtAnyMomentLeavesNothingLocked(t *testing.T) {
	slow.Medium(t)
	for away := 9 * time.Second; away < 15*time.Second; away += 400 * time.Millisecond {
		f := newForest(t, 4, nobody)
		f.stall()
		p := f.due("two saw it")
		f.answer(p, true, 0, 3)
		f.grow(3 * time.Second)
		for i := range 3 {
			f.windUp(i)
			f.grow(300 * time.Millisecond)
		}
		f.certifies(p, away)
		if f.windUp(3); !f.certifies(p, 8*time.Second) {
			t.Errorf("it stays locked, if n3 is away for %v", away)
		}
	}
}

func TestAWoundUpCommitteeDecidesAPaymentThatOneMemberHasFiledThoughAnotherIsSilent(t *testing.T) {
	f := newForest(t, 4, nobody)
	f.split(f.on[0], 0, 1, 2)
	p := f.due("two filed it")
	f.answer(p, true, 0, 3)
	f.grow(time.Second)
	f.kill(3)
	f.windUp(0, 1, 2)
	if !f.certifies(p, 30*time.Second) {
		t.Errorf("it stays locked: %+v", f.seat(1).Locked)
	}
}
