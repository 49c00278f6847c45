package workload

import (
	"errors"
	"fmt"
	"slices"
)

// An Event is one fault. Which fields count depends on Do.
type Event struct {
	AtMS   Millis   `json:"at_ms"`
	ForMS  *Millis  `json:"for_ms,omitempty"` // Nil if it lasts to the end.
	Do     string   `json:"do"`
	Target []string `json:"target"`
	Peers  []string `json:"peers,omitempty"`
	OneWay bool     `json:"one_way,omitempty"`
	Disk   string   `json:"disk,omitempty"`
	AgeMS  Millis   `json:"age_ms,omitempty"`
	MS     Millis   `json:"ms,omitempty"`
	How    []string `json:"how,omitempty"`
}

// Over is when the event is undone or, if it never is, when it begins.
func (e *Event) Over() Millis {
	if e.ForMS == nil {
		return e.AtMS
	}
	return e.AtMS + *e.ForMS
}

var doings = []string{"kill", "pause", "partition", "delay", "slow_commit", "skew", "misbehave", "flood", "roll", "starve", "slow_disk", "stutter"}

// checkEvents leaves selectors, disks and cheats to whoever injects them.
func checkEvents(events []Event) error {
	for i, e := range events {
		var err error
		switch {
		case !slices.Contains(doings, e.Do):
			err = fmt.Errorf("do is %q, and must be one of %v", e.Do, doings)
		case !e.AtMS.valid() || e.ForMS != nil && !e.ForMS.valid() || !e.AgeMS.valid():
			err = errors.New("a time is out of range")
		case i > 0 && e.AtMS < events[i-1].AtMS:
			err = errors.New("events must be in order of at_ms")
		case len(e.Target) == 0:
			err = errors.New("it has no target")
		}
		if err != nil {
			return fmt.Errorf("event %d: %w", i, err)
		}
	}
	return nil
}
