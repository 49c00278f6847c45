package send

import (
	"cmp"
	"slices"
	"time"

	"example.com/relay/protocol"
)

// rewind follows a clock that has gone back, so that each wait lasts as long as it was meant to.
// Deadlines stay as they are: others know them, or the customer chose them.
func (s *Sender) rewind(by time.Duration) {
	s.timers.Rewind(by)
	s.hesitations.Rewind(by)
	s.gate.Rewind(by)
	s.traces.Rewind(by)
	s.intakes.Rewind(by)
	var misdated []*payment
	for _, p := range s.payments {
		p.place.Rewind(by)
		for _, t := range []*protocol.Instant{&p.queuedUntil, &p.began, &p.giveUp, &p.turn.until} {
			if *t != 0 {
				*t = t.Add(-by)
			}
		}
		if p.stage < preparing && p.Deadline.Sub(s.now) > p.horizon() {
			misdated = append(misdated, p)
		}
	}
	// Our ledger would refuse these too, but only if they got that far. Some waits are as long as half of the time that is left.
	slices.SortFunc(misdated, func(a, b *payment) int {
		return cmp.Or(cmp.Compare(a.Order.Sender, b.Order.Sender), cmp.Compare(a.Order.Key, b.Order.Key))
	})
	for _, p := range misdated {
		s.release(p, nil)
		s.giveUpTurn(p)
		s.close(p, failure{Refusal: protocol.TooMuchTime})
	}
}
