package receive

import (
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/protocol"
)

// Notaries keep only so many of our acceptances, so we give no more. Senders are told at their invitations, before
// anything is locked. An offer that comes all the same is accepted if there is room to spare, and otherwise must wait.

const (
	// OfferRoom is shared among the open atomic offers. With its reserve it comes to MaxAccepted. One origin alone may have half.
	OfferRoom = protocol.MaxAccepted / 5 * 4
	// spareAccepted is the most of MaxAccepted that may go to offers which found no place there.
	spareAccepted = protocol.MaxAccepted / 4
	// warnEvery is half of the least time for which a warning has an origin invite us.
	warnEvery = 500 * time.Millisecond
)

type room struct {
	offers   flow.Room // By origin and sender.
	accepted int       // The weight of the atomic acceptances that have yet to settle,
	unplaced int       // and of those of them that have no place among the offers.
}

// berth is what an offer holds of the room.
type berth struct {
	placed   bool
	accepted uint8
}

func (m *room) welcomes(terms *protocol.Terms, origin, sender string) bool {
	return terms.Mode != protocol.Atomic || m.offers.Fits(origin, 1, sender)
}

// place also warns an origin that has only its reserve left. It would otherwise send no invitation while all its connectors are sure.
func (r *Receiver) place(o *offer) {
	if o.terms().Mode != protocol.Atomic {
		return
	}
	offers := &r.room.offers
	if o.berth.placed = offers.Fits(o.origin(), 1, o.sender()); o.berth.placed {
		offers.Take(o.origin(), 1, o.sender())
	}
	if o.berth.placed && offers.Fits(o.origin(), 1) {
		return
	}
	if origin := r.origins.of(o.origin()); r.now.Sub(origin.warned).Abs() >= warnEvery {
		origin.warned = r.now
		r.out.Send(o.origin(), &protocol.Answer{Refusal: protocol.Unavailable})
	}
}

// charge cannot refuse, since an earlier process or a rescue may have signed already.
func (m *room) charge(o *offer) {
	if o.terms().Mode == protocol.Atomic {
		o.berth.accepted = uint8(protocol.WeightOfAcceptance(o.consents))
		m.add(o.berth, 1)
	}
}

func (m *room) add(b berth, sign int) {
	if m.accepted += sign * int(b.accepted); !b.placed {
		m.unplaced += sign * int(b.accepted)
	}
}

func (m *room) free(o *offer) {
	if o.berth.placed {
		m.offers.Free(o.origin(), 1, o.sender())
	}
	m.add(o.berth, -1)
	o.berth = berth{}
}

// roomy reports whether rescues, which pass no check, are far from filling the room.
func (m *room) roomy() bool { return m.accepted < protocol.MaxAccepted/2 }

// secure reports whether the notaries will keep an acceptance of an offer. If so it must be given, since it has had its ration.
func (r *Receiver) secure(o *offer) bool {
	if o.terms().Mode != protocol.Atomic {
		return true
	}
	weight := protocol.WeightOfAcceptance(o.consents)
	fits := r.room.accepted+weight <= protocol.MaxAccepted && (o.berth.placed || r.room.unplaced+weight <= spareAccepted)
	return fits && r.submits.TakeRation(o.terms().Committee, o.origin(), o.sender())
}

// awaitRoom has an offer that we are to accept for its receiver tried again.
func (r *Receiver) awaitRoom(o *offer) {
	if left := o.terms().Deadline.Sub(r.now); o.wake == 0 && left > 0 {
		r.remindAfter(min(max(left/2, submitSoonest), submitLatest), o)
	}
}
