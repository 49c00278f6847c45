package market

import (
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet/market/route"
	"example.com/relay/protocol"
)

// A Peer is a connector, a wallet or a notary.
type Peer struct {
	*config.Member
	kept     bool // We watch it whether or not it is in use.
	near     bool // Likewise, but it is not passed over until it has answered. See ahead.go.
	recalled bool // It is not kept merely because the network is small. See deferRecalled.
	greeted  bool // It has been queued for greetAhead.
	source   bool // A wallet that we ask for every listing,
	informed bool // and that has sent all that it had.
	watched  bool // We want a link with it. Otherwise it sleeps.
	watching bool // A wallet has a watch on us.
	linked   bool // It has answered our watch, and the link has held since.
	lost     bool // Its link has ended or could not be made, or it is kept and has yet to answer, or we know nothing of it.
	silent   bool // It let a proposal time out, and has said nothing since.
	willing  bool // A notary would take another seat.
	draining bool // A notary is leaving.
	behind   bool // A notary owes many verdicts.
	loaded   bool // It would have other committees take a share.

	listing   *protocol.Listing // Kept while the peer is down.
	signer    protocol.Key      // Of that.
	unread    *protocol.Listing // A later one, which waits its turn.
	ledgers   *protocol.Listing // The latest that a wallet has passed on from its ledger.
	firstHand bool              // The listing is not hearsay.
	repriced  bool              // The graph has yet to be given its prices.
	club      route.Club
	sought    int                                       // For how many reviews our sources have been asked for its listing.
	shown     map[protocol.CommitteeID]protocol.Instant // The charters sent on this link.
	lastShown *protocol.Charter

	rooms      map[Lane]room
	roomsUntil protocol.Instant    // When the last of those ends.
	offences                       // On all its pairs,
	between    map[span]*offences  // and on those between two ledgers.
	crowded    map[*Peer]*offences // Its escrows that ledgers have refused, by payee.
	excused    penalty             // When a ledger's break last excused it.
	trip       trip
	conduct
	outlook
	pulse

	wanted   protocol.Instant // Until when it is to be watched, if it is not kept.
	unseated protocol.Instant // When we last asked in vain for a committee for one of its routes.
	forged   protocol.Instant // When it last sent a forged charter.
}

// A Lane is a connector's account on a ledger or, with a destination, the part
// of it that our newcomers share when they pay there with much the same deadline.
type Lane struct {
	Ledger, Destination string
	Patience            int
	Prompt              bool
}

// A room is a connector's latest word on how much it can pay out in a lane.
type room struct {
	amount protocol.Amount
	until  protocol.Instant
}

const (
	roomTime = 2 * time.Second
)

// Reachable reports whether a question to the peer may be answered.
func (p *Peer) Reachable() bool { return !p.lost && !p.silent }

// Linked reports whether the peer has answered on its present link, however slow its answers are.
func (p *Peer) Linked() bool { return p.linked }

// Asleep reports whether we have no use for a link with it.
func (p *Peer) Asleep() bool { return !p.watched && p.Reachable() }

// Lost reports whether it has no link, though we have tried for one.
func (p *Peer) Lost() bool { return p.lost }

func (p *Peer) forgetShown() {
	clear(p.shown)
	p.lastShown = nil
}

// Promising reports whether an edge's connector has room, as far as we know. The lane is on the edge's far ledger.
func Promising(now protocol.Instant, e *Edge, l Lane, out protocol.Amount) bool {
	fits := func(r room) bool { return now >= r.until || out <= r.amount }
	if a := courseOf(e).out; !fits(a.heeded) || a.told && 2*a.Room.Room <= out { // It rounds down to a power of two.
		return false
	}
	return now >= e.Connector.roomsUntil || fits(e.Connector.rooms[l])
}

// Heed notes how much room a connector has. A refusal of one customer steers
// no other, since neither number depends on who asked.
func (p *Peer) Heed(now protocol.Instant, l Lane, msg *protocol.Answer) {
	p.open(l.Ledger).heeded = room{msg.Room, now.Add(roomTime)}
	if msg.Share < msg.Room {
		p.rooms[l], p.roomsUntil = room{msg.Share, now.Add(roomTime)}, now.Add(roomTime)
	} else {
		delete(p.rooms, l)
	}
}

// Listing is the peer's latest that we have read, or nil.
func (p *Peer) Listing() *protocol.Listing { return p.listing }

// Relisting reports whether a later listing waits to be read.
func (p *Peer) Relisting() bool { return p.unread != nil }

// Free is what a connector last said that it could pay out on a ledger.
func (p *Peer) Free(ledger string) protocol.Amount {
	switch a := p.account(ledger); {
	case a == nil:
		return 0
	case a.told:
		return a.Room.Room
	default:
		return a.heeded.amount
	}
}
