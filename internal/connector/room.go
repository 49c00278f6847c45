package connector

import (
	"maps"
	"strconv"
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/protocol"
)

// Limits on value do not stop dust, so the number of payments is shared out too: among
// origins, and within each among its senders. One origin may have half, and one sender a quarter.
const (
	// maxCarried is that quarter, in bytes: some 45,000 ordinary payments. All the
	// origins together stay well within what a ledger holds for one account.
	maxCarried = 40 << 20
	allCarried = 4 * maxCarried
	// maxExpiring bounds the outgoing escrows that expire in any one second. Each may execute
	// at its last instant, so we must be able to claim at this rate, and a quarter more for the reserve.
	maxExpiring = 8192
	// maxQueued bounds a sender's requests that wait for a ledger. An origin may have four times as many.
	maxQueued = 4096
	// escrowSize is about the bytes of an escrow, without its letters.
	escrowSize = 640
	// maxOutgoing is as many escrows as we can carry, with the reserve. A ledger that shows us more of our own is lying.
	maxOutgoing = allCarried / escrowSize * 5 / 4
)

// A room is what a connector has taken on.
type room struct {
	proposed flow.Room // By origin.
	carried  flow.Places
	expiring map[protocol.Instant]*flow.Places // By second.
	sweepAt  int                               // The number of those at which the empty ones are next dropped.
}

func newRoom() room {
	return room{proposed: flow.Room{Size: maxProposals}, carried: flow.Places{Size: allCarried, Reserve: true}, expiring: map[protocol.Instant]*flow.Places{}}
}

// A place is what one payment needs of a room.
type place struct {
	ledgerclient.Party
	size   int
	second protocol.Instant // Of the outgoing escrow's expiry. Zero in atomic mode.
}

func placeOf(origin string, leg *protocol.Leg, size int) place {
	sender := ledgerclient.Party{Member: origin, Account: strconv.FormatUint(leg.Sender, 36)}
	return place{sender, size, secondOf(leg.Out.Expiry)}
}

func secondOf(t protocol.Instant) protocol.Instant {
	return t / protocol.Instant(time.Second/time.Microsecond)
}

func (r *room) fits(p *place) bool {
	if p.second != 0 {
		if expiring := r.expiring[p.second]; expiring != nil && !expiring.Fits(p.Member, 1, p.Account) {
			return false
		}
	}
	return r.fitsBytes(p)
}

func (r *room) fitsBytes(p *place) bool { return r.carried.Fits(p.Member, p.size, p.Account) }

// couldHold reports whether the room and its reserve have the bytes, whatever the shares.
func (r *room) couldHold(p *place) bool { return r.carried.Total()+p.size <= allCarried*5/4 }

// A seat is a place that has been taken in one room. The zero value is none.
type seat struct{ carried, expiring flow.Place }

func (s *seat) take(r *room, p *place) {
	if s.carried.Taken() {
		panic("connector: a payment takes a second place in one room")
	}
	s.carried = r.carried.Take(p.Member, p.size, p.Account)
	if p.second != 0 {
		s.expiring = r.expiringIn(p.second).Take(p.Member, 1, p.Account)
	}
}

// leave gives the place up, if there is one.
func (s *seat) leave() {
	s.carried.Free()
	s.expiring.Free()
}

func (r *room) expiringIn(second protocol.Instant) *flow.Places {
	places := r.expiring[second]
	if places == nil {
		if len(r.expiring) >= r.sweepAt {
			maps.DeleteFunc(r.expiring, func(_ protocol.Instant, p *flow.Places) bool { return p.Total() == 0 })
			r.sweepAt = 2*len(r.expiring) + 2
		}
		places = &flow.Places{Size: maxExpiring, Reserve: true}
		r.expiring[second] = places
	}
	return places
}

// stranger is whom an escrow is charged to until its letter has shown who sent it.
func stranger(in *protocol.Escrow) ledgerclient.Party { return ledgerclient.Party{Account: in.Payer} }

// swamped reports whether a party has so many requests waiting for this ledger that
// we do no more for it. Its escrows then come back at their deadline or expiry.
func (v *venue) swamped(p ledgerclient.Party) bool {
	return v.ledger.Queued(p.Member, p.Account) >= maxQueued || v.ledger.Queued(p.Member) >= 4*maxQueued
}
