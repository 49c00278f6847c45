package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

func (s *story) playLines(format string, args ...any) {
	for _, l := range lines(s.t, fmt.Sprintf(format, args...)) {
		s.step(l)
	}
}

// orderings returns each way of choosing n of some things, one after another.
func orderings[T comparable](things []T, n int) (all [][]T) {
	if n == 0 {
		return [][]T{nil}
	}
	for _, before := range orderings(things, n-1) {
		for _, next := range things {
			if !slices.Contains(before, next) {
				all = append(all, append(slices.Clone(before), next))
			}
		}
	}
	return all
}

// An order comes just after the first of some causes begins. The others begin later, and then all end, in every order.
// Only a payment that gets through can fill a connector, so one that is to be full is so from the start.
func TestAnOrderIsPaidSoonAfterItsCausesHaveEndedInAnyOrder(t *testing.T) {
	slow.Medium(t)
	causes := []string{"full ab", "full bc", "pause ab", "kill bc", "pause C/wallet", "kill B", "kill N0 N1"}
	mixes := orderings(causes, 2)
	if slow.Wanted() {
		mixes = append(mixes, orderings(causes, 3)...)
	}
	for i, begin := range mixes {
		for j, end := range orderings(begin, len(begin)) {
			if !slow.Wanted() && (i+j)%5 != 0 || len(begin) == 3 && (i+j)%3 != 0 {
				continue
			}
			t.Run(strings.Join(begin, ", ")+"; "+strings.Join(end, ", "), func(t *testing.T) {
				t.Parallel()
				outlast(t, begin, end)
			})
		}
	}
}

func outlast(t *testing.T, begin, end []string) {
	s := newStory(t, lines(t, "ledger A\nledger B\nledger C\nconnector ab on=(A,B) money=1000\nconnector bc on=(B,C) money=1000"))
	defer s.end()
	s.playLines("pay first amount=1\nsettle")
	ends := func(cause string) time.Duration { return time.Duration(4+2*slices.Index(end, cause)) * time.Second }
	for _, cause := range begin {
		if route, full := strings.CutPrefix(cause, "full "); full {
			route = strings.ToUpper(route)
			s.playLines("pay %s from=%c:2 to=%c:2 amount=450 deadline=30s receiver=decline after=%v", route, route[0], route[1], ends(cause))
		}
	}
	s.playLines("wait 200ms")
	began := s.now
	for i, cause := range begin {
		words := strings.Fields(cause)
		for _, name := range words[1:] {
			switch words[0] {
			case "pause":
				s.after(began.Add(ends(cause)).Sub(s.now), s.freeze(s.named[name]))
			case "kill":
				s.after(began.Add(ends(cause)).Sub(s.now), s.crash(kept, s.nodes(name)...))
			}
		}
		if i == 0 {
			s.playLines("pay waiter amount=400 deadline=50s")
		}
		s.playLines("wait 700ms")
	}
	s.runUntil(began.Add(ends(end[len(end)-1])))
	o := s.byKey["waiter"]
	if !s.await(8*time.Second, func() bool { return o.answer != nil && o.answer.State == client.Paid }) {
		t.Error(s.tell(o))
	}
}

func TestAnOrderGoesBackToAConnectorThatStalledWhileItsRivalStaysDown(t *testing.T) {
	s := newStory(t, lines(t, "ledger A\nledger B\nconnector paused on=(A,B) fee=1\nconnector dead on=(A,B) fee=9"))
	defer s.end()
	s.playLines("pay first\nsettle\npause paused\npay second deadline=50s\npause dead\nwait 4s")
	s.named["paused"].resume()
	o := s.byKey["second"]
	if !s.await(8*time.Second, func() bool { return o.answer.State == client.Paid }) || o.slots[0].State != protocol.Refunded {
		t.Error(s.tell(o))
	}
}
