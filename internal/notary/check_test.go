package notary_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/relay/lab/testkit/slow"
)

// crowd makes enough payments that their signatures are checked beside the core.
func (s *story) crowd(size int, deadline string, verbs ...string) {
	for range size {
		name := fmt.Sprint("p", s.payments)
		s.do("payment", []string{name, deadline})
		for _, verb := range verbs {
			s.do(verb, []string{name, "all"})
		}
	}
}

func (s *story) expect(count int, verdict string) {
	s.t.Helper()
	if told := strings.Join(s.told, "\n"); strings.Count(told, verdict) != count || len(s.told) != count {
		s.t.Errorf("want %d times %q, and no more; got:\n%s", count, verdict, told)
	}
}

func TestAForgeryInACrowdSpoilsNothing(t *testing.T) {
	s := newStory(t, 4)
	s.crowd(50, "1m", "accept")
	s.crowd(1, "1m", "forge")
	s.crowd(50, "1m", "accept")
	s.run(time.Second)
	s.expect(100, "execute by votes")
}

func TestASignatureIsInTimeHoweverLongItsCheckTakes(t *testing.T) {
	s := newStory(t, 4)
	s.do("stick", []string{"all"}) // All their jobs.
	for range 2 {                  // The second crowd waits behind the first.
		s.crowd(50, "100ms", "ask", "accept")
		s.run(10 * time.Millisecond)
	}
	s.run(time.Second)
	s.do("unstick", []string{"all"})
	s.run(time.Second)
	s.expect(100, "execute by the log")
}

// Whoever could make the core check signatures itself would hold up everyone.
func TestChecksNeverHoldUpTheCore(t *testing.T) {
	slow.Test(t)
	s := newStory(t, 4)
	s.do("stick", []string{"all"})
	for _, submitted := range []int{50, 50, 5000} {
		s.crowd(submitted, "1m", "accept")
		s.run(2 * time.Millisecond)
		if got := s.members[0].core.Status().Seats[0].Payments; got != 0 {
			t.Errorf("after %d more it has checked %d itself", submitted, got)
		}
	}
	s.do("unstick", []string{"all"})
	s.run(time.Second)
	s.expect(5100, "execute")
}
