package receive

import (
	"example.com/relay/internal/flow"
	"example.com/relay/protocol"
)

// Notaries keep only so many of our acceptances, so we give no more. Senders are told at their invitations, before
// anything is locked. An offer that comes all the same is accepted if there is room to spare, and otherwise must wait.

const (
	// OfferRoom is shared among the open atomic offers. With its reserve it comes to MaxAccepted. One origin alone may have half.
	OfferRoom = protocol.MaxAccepted / 5 * 4
	// An offer that found no place there may be accepted while our acceptances weigh less than spareAccepted.
	spareAccepted = protocol.MaxAccepted / 4
)

type room struct {
	offers   flow.Room // By origin and sender.
	accepted int       // The weight of the atomic acceptances that have yet to settle.
}

// berth is what an offer holds of the room.
type berth struct {
	placed   bool
	accepted uint8
}

func (m *room) welcomes(terms *protocol.Terms, origin, sender string) bool {
	return terms.Mode != protocol.Atomic || m.offers.Fits(origin, 1, sender)
}

func (m *room) place(o *offer) {
	if o.berth.placed = o.terms().Mode == protocol.Atomic && m.offers.Fits(o.origin(), 1, o.sender()); o.berth.placed {
		m.offers.Take(o.origin(), 1, o.sender())
	}
}

// charge cannot refuse, since an earlier process or a rescue may have signed already.
func (m *room) charge(o *offer) {
	if o.terms().Mode == protocol.Atomic {
		o.berth.accepted = uint8(protocol.WeightOfAcceptance(o.consents))
		m.accepted += int(o.berth.accepted)
	}
}

func (m *room) free(o *offer) {
	if o.berth.placed {
		m.offers.Free(o.origin(), 1, o.sender())
	}
	m.accepted, o.berth = m.accepted-int(o.berth.accepted), berth{}
}

// roomy reports whether rescues, which pass no check, are far from filling the room.
func (m *room) roomy() bool { return m.accepted < protocol.MaxAccepted/2 }

// secure reports whether the notaries will keep an acceptance of an offer. If so it must be given, since it has had its ration.
func (r *Receiver) secure(o *offer) bool {
	if o.terms().Mode != protocol.Atomic {
		return true
	}
	most := spareAccepted
	if o.berth.placed {
		most = protocol.MaxAccepted
	}
	return r.room.accepted+protocol.WeightOfAcceptance(o.consents) <= most && r.submits.TakeRation(o.terms().Committee, o.origin(), o.sender())
}

// awaitRoom has an offer that we are to accept for its receiver tried again.
func (r *Receiver) awaitRoom(o *offer) {
	if left := o.terms().Deadline.Sub(r.now); o.wake == 0 && left > 0 {
		r.remindAfter(min(max(left/2, submitSoonest), submitLatest), o)
	}
}
