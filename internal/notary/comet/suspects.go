package comet

import (
	"slices"
	"sync"
	"time"
)

// A member that lets its turn to propose go by is not waited for again until it has been heard from. A liar
// could do just that between turns, and then stall again. So each miss doubles the least time that suspicion lasts.
const (
	minSuspicion = 250 * time.Millisecond
	maxSuspicion = 32 * time.Second
	// forgetAfter is how long without a miss wipes a member's record.
	forgetAfter = 2 * maxSuspicion
)

// suspects is each member's record as a proposer. The engine and the gossip share it.
type suspects struct {
	mu      sync.Mutex
	records []record
}

type record struct {
	suspected bool
	since     time.Time
	lasts     time.Duration
}

func newSuspects(members int) *suspects { return &suspects{records: make([]record, members)} }

func (s *suspects) has(member int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.records[member].suspected
}

// missed notes a missed turn. If more than f have missed theirs, the fault is not
// with those that have the best records, and to hurry them would only make more rounds fail.
func (s *suspects) missed(now time.Time, member int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := &s.records[member]
	if r.suspected {
		return
	}
	if now.Sub(r.since) > forgetAfter {
		r.lasts = 0
	}
	*r = record{true, now, min(max(2*r.lasts, minSuspicion), maxSuspicion)}

	var lasts []time.Duration
	for _, r := range s.records {
		if r.suspected {
			lasts = append(lasts, r.lasts)
		}
	}
	if f := (len(s.records) - 1) / 3; len(lasts) > f {
		for i := range s.records {
			s.records[i].suspected = s.records[i].suspected && s.records[i].lasts > slices.Min(lasts)
		}
	}
}

// heard notes a member's proposal or vote, even a late one.
func (s *suspects) heard(now time.Time, member int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if r := &s.records[member]; now.Sub(r.since) >= r.lasts {
		r.suspected = false
	}
}
