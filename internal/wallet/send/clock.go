package send

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/market"
	"example.com/relay/protocol"
)

// Any one clock may be wrong, ours included. So an order is refused for its time only if our ledger's time, which
// a majority of its replicas keep, agrees with ours. Another firm's word against both of those is only a passing obstacle.

// clocksAgree is how far our clock may be from our ledger's time, which lags by seconds on a starved machine.
const clocksAgree = 10 * time.Second

// aboutTime reports whether a refusal may be the doing of a wrong clock.
func aboutTime(r protocol.Refusal) bool {
	return r == protocol.TooLittleTime || r == protocol.TooMuchTime || r == protocol.Expired || r == customer.QuoteExpired || r == customer.ClocksDiffer
}

// askTime reads our ledger's time. If the ledger will not say, it is taken to be ours: such a ledger fills no slot either.
func (s *Sender) askTime(done func(ledger protocol.Instant)) {
	s.home.Do(s.now, &protocol.Probe{}, func(r *protocol.Reply) {
		if seen, ok := r.Body.(*protocol.Sighting); ok {
			done(seen.Now)
		} else {
			done(s.now)
		}
	})
}

// byBothClocks goes on with what a payment was about to do for some reason, unless a wrong clock of ours may have brought that about.
// The payment must be free to plan an attempt.
func (s *Sender) byBothClocks(p *payment, why failure, goOn func()) {
	if !aboutTime(why.Refusal) && s.now < p.Deadline {
		goOn()
		return
	}
	s.enter(p, pausing)
	s.gate.Park(&p.place)
	t, latest := p.ticket(), max(s.now, p.ordered)
	s.askTime(func(ledger protocol.Instant) {
		switch {
		case t.stale():
		case latest.Sub(ledger) <= clocksAgree && ledger.Sub(s.now) <= clocksAgree:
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
	s.warnOfClock(ledger)
	longest, t := p.horizon(), p.ticket()
	if p.Order.Deadline != 0 {
		longest = customer.MaxDeadline
	}
	switch left := p.Deadline.Sub(ledger); {
	case !p.mustEnd():
		find := p.slot.Find()
		find.Sure = true
		s.home.Do(s.now, find, func(r *protocol.Reply) {
			switch {
			case t.stale():
			case r.Refusal == protocol.NotFound && !p.mustEnd():
				s.dropWith(p, s.clockInDoubt())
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

// clockInDoubt is the answer that is not final.
func (s *Sender) clockInDoubt() *client.Error {
	refusal := failure{customer.ClocksDiffer, s.config.Name}.again()
	refusal.Code = string(protocol.Unavailable)
	return refusal
}

func (s *Sender) warnOfClock(ledger protocol.Instant) {
	if s.now.Sub(s.warned).Abs() >= time.Minute {
		s.warned = s.now
		slog.Error("orders are held up, since this machine's clock differs from its ledger's time", "ahead_by", s.now.Sub(ledger))
	}
}

// tooFar reports whether an order's deadline is further off than we allow, by our own clock.
func (s *Sender) tooFar(o *order) bool { return o.Deadline.Sub(s.now) > customer.MaxDeadline }

func refuseTooFar() *client.Error {
	return customer.Refuse(protocol.TooMuchTime, "the deadline must be within %v", customer.MaxDeadline)
}

// judgeTooFar gives the answer to a deadline that is tooFar.
func (s *Sender) judgeTooFar(deadline protocol.Instant, done func(*client.Error)) {
	s.askTime(func(ledger protocol.Instant) {
		if deadline.Sub(ledger) > customer.MaxDeadline-clocksAgree {
			done(refuseTooFar())
		} else {
			s.warnOfClock(ledger)
			done(s.clockInDoubt())
		}
	})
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
	return told && max(p.Deadline, p.Hops[hop+1].Expiry).Add(clocksAgree).Sub(s.now) <= hold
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
		s.release(p, nil)
		s.giveUpTurn(p)
		s.refuse(p, failure{customer.ClocksDiffer, s.config.Name})
	}
}
