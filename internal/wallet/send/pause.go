package send

import (
	"strconv"
	"time"

	"example.com/relay/client"
	"example.com/relay/protocol"
)

// A refusal uses its key up, so a condition that may pass is never a reason for one while there is time. An order that
// has been taken waits for as long as its deadline allows. When too many wait, new ones are not taken, and their keys stay free.
const (
	// While a party is away or busy, or a committee is being founded, an attempt looks again after pause,
	// and then after a quarter of the time that it has waited, up to a quarter of waitTime.
	pause    = 100 * time.Millisecond
	waitTime = 5 * time.Second
	// reserve is how much of its time a payment keeps for its route, unless that is over half.
	reserve = 2 * time.Second
)

// A hesitation is a pause's place in shares.hesitating, or else in shares.stuck.
type hesitation struct{ class, sender, stuckTo string }

// lastChance is when a payment that begins to wait now must stop.
func (s *Sender) lastChance(p *payment) protocol.Instant {
	return p.Deadline.Add(-min(reserve+2*s.gate.Usual(), p.Deadline.Sub(s.now)/2))
}

// canWait reports whether an attempt that has not waited long may wait so much more by choice, and have ample time left.
func (s *Sender) canWait(p *payment, d time.Duration) bool {
	ample := p.began.Add(min(waitTime, p.Deadline.Sub(p.began)/2))
	return s.now.Add(2*d) < min(ample, p.Deadline.Add(-minRetryTime)) && s.shares.hesitating.Fits(strconv.FormatBool(p.prompt), 1, p.Order.Sender)
}

// hesitate waits for a passing obstacle, and otherwise ends the payment.
func (s *Sender) hesitate(p *payment, why failure) {
	if passing(why.Refusal) {
		s.await(p, why)
	} else {
		s.doubt(p)
		s.refuse(p, why)
	}
}

// await has a payment look again later, or ends it for some reason if it has no time for that.
func (s *Sender) await(p *payment, why failure) {
	if !passing(why.Refusal) {
		s.doubt(p)
	} else if len(p.Hops) > 1 {
		s.shares.unproven.add(s.now, p.Order.Sender)
	}
	s.byBothClocks(p, why, func() { s.pause(p, why) })
}

func (s *Sender) pause(p *payment, why failure) {
	if s.now >= p.giveUp {
		s.gate.Park(&p.place) // It earns no credit, or an outage would end with far more than the way can carry.
		s.close(p, why)
		return
	}
	s.park(p)
	s.beginWait(p, wait{what: "a route that is free", why: why})
	p.forget(full | away)
	s.endHesitations()
	h := hesitation{class: strconv.FormatBool(p.prompt), sender: p.Order.Sender}
	wait := max(pause, min(s.now.Sub(p.began), waitTime)/4)
	if s.shares.hesitating.Fits(h.class, 1, h.sender) {
		s.shares.hesitating.Take(h.class, 1, h.sender)
	} else {
		// So many look again less often, each at a time of its own, or they would block the way again as it cleared.
		h.stuckTo, wait = p.Order.Receiver.Ledger, waitTime/4+waitTime/2*time.Duration(p.slot.Key[0])/256
		s.shares.stuck.Take(h.stuckTo, 1)
	}
	s.after(min(wait, p.giveUp.Sub(s.now)), p)
	s.hesitations.Add(p.wake, h)
}

func (s *Sender) endHesitations() {
	for h := range s.hesitations.Due(s.now) {
		if h.stuckTo != "" {
			s.shares.stuck.Free(h.stuckTo, 1)
		} else {
			s.shares.hesitating.Free(h.class, 1, h.sender)
		}
	}
}

// noRoom returns why a new order cannot be taken now, or nil. Orders to a ledger that is out of reach must leave room for those to others.
func (s *Sender) noRoom(o *entry) *client.Error {
	if refusal := s.noRoomIfLate(o); refusal != nil {
		return refusal
	}
	s.endHesitations()
	fits := func(class string) bool { return s.shares.hesitating.Fits(class, 1, o.Sender) }
	switch stuck := &s.shares.stuck; {
	case !o.favoured && !s.gate.Admit(o.Sender, s.laneTo(o.Receiver.Ledger), s.gate.Siege.Besieged(s.now, o.Receiver.Ledger) && !s.automatic(o.Receiver), s.shares.heldUp.Held(o.Receiver.Ledger)):
		return s.busy
	case stuck.Total() >= stuck.Size && stuck.Held(o.Receiver.Ledger) > 0 && !(fits("true") && fits("false")):
		refusal := *s.busy
		refusal.Message = "payments to " + o.Receiver.Ledger + " are held up, and " + refusal.Message
		return &refusal
	}
	return nil
}

// park has a payment pause without its credit. Otherwise a few accounts that pay a wallet which is down could hold them all.
func (s *Sender) park(p *payment) {
	s.enter(p, pausing)
	s.gate.Park(&p.place)
}

// rejoin has a payment that has waited admitted like any other.
func (s *Sender) rejoin(p *payment) {
	s.enter(p, queued)
	s.admit(p)
}
