package send

import (
	"cmp"
	"slices"
	"time"

	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/market"
	"example.com/relay/internal/wallet/orders"
	"example.com/relay/internal/wallet/slots"
	"example.com/relay/protocol"
)

// Any one clock may be wrong, ours included. So an order is refused for its time only if our ledger's time, which
// a majority of its replicas keep, agrees with ours. Another firm's word against both of those is only a passing obstacle.

// aboutTime reports whether a refusal may be the doing of a wrong clock.
func aboutTime(r protocol.Refusal) bool {
	return r == protocol.TooLittleTime || r == protocol.TooMuchTime || r == protocol.Expired || r == customer.QuoteExpired || r == customer.ClocksDiffer
}

// byBothClocks goes on with what a payment was about to do for some reason, unless a wrong clock of ours may have brought that about.
// The payment must be free to plan an attempt.
func (s *Sender) byBothClocks(p *payment, why failure, goOn func()) {
	if !aboutTime(why.Refusal) && s.now < p.Deadline {
		goOn()
		return
	}
	s.park(p)
	s.noteLate(p)
	t, latest := p.ticket(), max(s.now, p.ordered)
	s.orders.AskTime(func(ledger protocol.Instant) {
		switch {
		case t.stale():
		case latest.Sub(ledger) <= orders.ClocksAgree && ledger.Sub(s.now) <= orders.ClocksAgree:
			goOn()
		default:
			s.misdated(p, ledger)
		}
	})
}

// refuse ends a payment that is free to plan an attempt, unless its reason rests on our clock alone.
func (s *Sender) refuse(p *payment, why failure) {
	s.byBothClocks(p, why, func() { s.close(p, why) })
}

// misdated follows a payment that we have judged by a wrong clock. Its key stays free if nobody else knows of it.
// Otherwise it waits for the clock to be mended, for as long as its deadline is a true one.
func (s *Sender) misdated(p *payment, ledger protocol.Instant) {
	s.orders.WarnOfClock(ledger)
	longest, t := p.horizon(), p.ticket()
	if p.Order.Deadline != 0 {
		longest = customer.MaxDeadline
	}
	switch left := p.Deadline.Sub(ledger); {
	case !p.mustEnd():
		s.home.Request(slots.Sure(p.slot), func(r *protocol.Reply) {
			switch {
			case t.stale():
			case r.Refusal == protocol.NotFound && !p.mustEnd():
				s.dropWith(p, s.orders.ClockInDoubt())
			case r.Refusal == protocol.NotFound:
				s.misdated(p, ledger)
			default: // It may be a repeat, and the Void will show that.
				s.close(p, failure{customer.ClocksDiffer, s.config.Name})
			}
		})
	case 0 < left && left <= longest:
		p.giveUp, p.ordered = 0, min(p.ordered, ledger)
		s.after(voidAgain, p)
	default:
		s.close(p, failure{customer.ClocksDiffer, s.config.Name})
	}
}

// disputesTime reports whether a peer has refused a deadline as too far, though by our clock it is within what that peer has said that it takes.
func (s *Sender) disputesTime(p *payment, hop int, why protocol.Refusal) bool {
	if why != protocol.TooMuchTime {
		return false
	}
	if hop == len(p.plan.Edges) {
		return true // Every wallet has the same limit.
	}
	hold, told := market.Hold(p.plan.Edges[hop])
	return told && max(p.Deadline, p.Hops[hop+1].Expiry).Add(orders.ClocksAgree).Sub(s.now) <= hold
}

// rewind follows a clock that has gone back, so that each wait lasts as long as it was meant to.
// Deadlines stay as they are, with the last chances that follow from them: others know them, or the customer chose them.
func (s *Sender) rewind(by time.Duration) {
	s.timers.Rewind(by)
	s.hesitations.Rewind(by)
	s.gate.Rewind(by)
	s.traces.Rewind(by)
	s.intakes.Rewind(by)
	var misdated []*payment
	for _, p := range s.payments {
		p.place.Rewind(by)
		for _, t := range []*protocol.Instant{&p.queuedUntil, &p.began, &p.turn.until} {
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
		s.standDown(p)
		s.refuse(p, failure{customer.ClocksDiffer, s.config.Name})
	}
}
