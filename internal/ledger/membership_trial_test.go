package ledger

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/relay/internal/ledger/replication"
	"example.com/relay/lab/testkit/slow"
)

// The voters' site is lost, and the ledger is restored at its follower. Then the site's power comes back, with its network or before it.
func TestVotersThatARestoreLeftBehindStayOut(t *testing.T) {
	t.Parallel()
	for _, cutOff := range []bool{false, true} {
		t.Run(fmt.Sprint("cutOff=", cutOff), func(t *testing.T) { leaveVotersBehind(t, cutOff) })
	}
}

func leaveVotersBehind(t *testing.T, cutOff bool) {
	c := newListed(t, "vvvf", 0).up()
	c.pay(3)
	c.pass(time.Second)
	for _, h := range c.replicas {
		c.kill(h)
	}
	restored := c.nth(3)
	c.list("fffv")
	_, err := Restore(c.node(restored), restored.disk, RestoreOptions{Now: c.now, Seed: [32]byte{1}})
	must(t, err)
	c.start(restored)
	c.pay(1)
	clear(c.leaders)
	for _, h := range c.without(restored) {
		c.start(h)
	}
	if cutOff {
		c.sever(restored)
		c.pass(demotion)
		c.heal(restored)
	}
	c.pass(demotion)
	out := 0
	for _, h := range c.without(restored) {
		if !h.serving() && errors.Is(h.replica.Unready(), replication.ErrOtherHistory) {
			out++
		} else if !cutOff || h.ready() { // Of those that were running, the last is left with nobody to elect it.
			t.Errorf("%s says: %v", h.name, h.replica.Unready())
		}
	}
	if out < 2 {
		t.Errorf("only %d stay out", out)
	}
	c.restart(restored, restored.disk)
	c.pay(1)
	if got := len(c.export(restored)); got != 5 {
		t.Errorf("the restored ledger has %d of 5 transfers", got)
	}
}

func TestARecordThatWasOverwrittenHoldsUpNoStart(t *testing.T) {
	t.Parallel()
	c := newListed(t, "vvvf", 0).up()
	c.pass(time.Second)
	leader, newcomer := c.leader(), c.nth(3)
	c.kill(newcomer)
	c.list("vvfv")
	c.pass(2 * time.Second)
	c.start(newcomer)
	c.await("the record", 3*time.Second, func() bool { return leader.replica.group.Serial() == 0 })
	c.sever(leader)
	c.pass(10 * ms)
	c.kill(leader)
	c.kill(newcomer) // For good.
	c.heal(leader)
	c.pay(1)
	c.start(leader)
	if c.pass(3 * demotion); !leader.ready() {
		t.Error(leader.replica.Unready())
	}
	c.restart(c.nth(1), c.nth(1).disk)
	if c.pass(3 * demotion); c.leader() == nil {
		t.Error("every voter is up with its own disk, and none leads:", c.nth(1).replica.Unready())
	}
}

// This storm adds what the other lacks: absences that call on spares, cuts in one direction, torn writes, handovers and removals.
func TestNothingConfirmedIsLostAsSparesStepInAndReplicasLeave(t *testing.T) {
	slow.Test(t)
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			least := 1 + 2*min(int(seed%3), 1)
			s := stormOver(newListed(t, (strings.Repeat("v", least) + "sssff")[:6], seed))
			s.trace, s.pace = nil, 300*ms
			s.needsDisk = func(h *host) bool { return least == 1 || len(s.amnesic) > 0 && !s.amnesic[h] }
			for range 4 {
				order, size := s.random.Perm(6), least+2*s.random.IntN(3-least/2)
				listing, voters := []byte("ssssss"), ""
				for _, i := range order[:size] {
					listing[i] = 'v'
				}
				listing[order[5]] = 'f'
				before := s.directory
				s.sign(string(listing))
				for i, h := range s.replicas {
					h.directory = before
					if s.after(s.upTo(8*time.Second>>s.random.IntN(9)), func() { s.tell(h) }); listing[i] == 'v' {
						voters += fmt.Sprint(i)
					}
				}
				for range 8 {
					s.until(s.upTo(8*time.Second), func() bool { return s.leader() != nil && s.leader().replica.group.Serial() == 0 })
					s.pass(s.upTo(4 * (s.trip + s.sync) >> s.random.IntN(5)))
					s.harsherFault()
				}
				s.pass(12 * time.Second)
				s.up().awaitVoters(voters, 30*time.Second)
				listing[order[5]] = '-'
				s.nth(order[5]).directory = s.directory // It is left running, and hears nothing of that.
				s.list(string(listing))
				s.pass(s.upTo(4 * time.Second))
				listing[order[5]] = 'f'
				s.list(string(listing))
			}
			s.settle()
		})
	}
}

func (s *storm) harsherFault() {
	h := s.replicas[s.random.IntN(len(s.replicas))]
	if leader := s.leader(); leader != nil && s.random.IntN(2) == 0 {
		h = leader
	}
	lasts := s.upTo(12 * time.Second >> (2 * s.random.IntN(2)))
	switch s.random.IntN(8) {
	case 0:
		h.deaf = true
		s.after(lasts, func() { h.deaf = false })
	case 1:
		for _, other := range s.without(h) {
			if l := s.link(h, other); s.random.IntN(3) > 0 {
				l.held = true
				s.after(lasts, func() { l.held = false })
			}
		}
	case 2:
		h.paused = s.now.Add(lasts)
	case 3:
		s.powerOff(h, 50)
	case 4:
		s.later(h, 0, func() {
			h.replica.group.Stop()
			s.round(h, "", nil)
			s.later(h, min(s.upTo(4*(s.trip+s.sync)), lasts/2), func() { s.restart(h, h.disk) })
		})
	default:
		s.fault()
	}
	s.after(lasts, func() {
		if h.core == nil {
			s.start(h)
		}
	})
}

func TestALedgerShrinksOnlyOnceItsNewVoterHasCaughtUp(t *testing.T) {
	t.Parallel()
	c := newListed(t, "vvvf", 0).up()
	c.kill(c.nth(3))
	c.pass(time.Second)
	c.list("fffv")
	if c.pass(demotion); !c.hasVoters("012") {
		t.Fatalf("the voters are %v", c.leader().replica.Status().Voters)
	}
	c.start(c.nth(3))
	c.awaitVoters("3", demotion)
}
