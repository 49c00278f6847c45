package market

import (
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet/route"
	"example.com/relay/protocol"
)

// A Peer is a connector, a wallet or a notary.
type Peer struct {
	*config.Member
	linked   bool // It has answered our watch, and the link has held since.
	silent   bool // It let a proposal time out, and has said nothing since.
	willing  bool // A notary would take another seat.
	draining bool // A notary is leaving.
	behind   bool // A notary owes many verdicts.

	listing   *protocol.Listing // Kept while the peer is down.
	unread    *protocol.Listing // A later one, which waits its turn.
	ledgers   *protocol.Listing // The latest that a wallet has passed on from its ledger.
	firstHand bool              // The listing is not hearsay.
	club      route.Club
	sought    int                                       // How often we have asked other wallets for its listing.
	shown     map[protocol.CommitteeID]protocol.Instant // The charters sent on this link.

	rooms map[Lane]room
	// Use it only if there is no other way: for everybody's payments, or for those of the last sender whom it let down.
	penalty, witnessPenalty penalty
	witness                 string
	conduct

	forged protocol.Instant // When it last sent a forged charter.
}

// A Lane is a connector's account on a ledger or, with a destination, the part
// of it that our newcomers share when they pay there with much the same deadline.
type Lane struct {
	Ledger, Destination string
	Patience            int
}

// A room is a connector's latest word on how much it can pay out in a lane.
type room struct {
	amount protocol.Amount
	until  protocol.Instant
}

const (
	roomTime = 2 * time.Second

	firstPenalty = 4 * time.Second
	maxPenalty   = 10 * time.Minute
	forgiveness  = 10 * time.Minute // Without offence, after which strikes start again.
)

// Reachable reports whether a question to the peer may be answered.
func (p *Peer) Reachable() bool { return p.linked && !p.silent }

// Avoided reports whether a sender should use the connector only if there is no other way.
func (p *Peer) Avoided(now protocol.Instant, sender string) bool {
	return now < max(p.penalty.until, p.resting) || now < p.witnessPenalty.until && sender == p.witness
}

// Promising reports whether the connector has room, as far as we know.
func (p *Peer) Promising(now protocol.Instant, l Lane, out protocol.Amount) bool {
	fits := func(r room) bool { return now >= r.until || out <= r.amount }
	return fits(p.rooms[Lane{Ledger: l.Ledger}]) && fits(p.rooms[l])
}

// Heed notes how much room a connector has. A refusal of one customer steers
// no other, since neither number depends on who asked.
func (p *Peer) Heed(now protocol.Instant, l Lane, msg *protocol.Answer) {
	p.rooms[Lane{Ledger: l.Ledger}] = room{msg.Room, now.Add(roomTime)}
	if msg.Share < msg.Room {
		p.rooms[l] = room{msg.Share, now.Add(roomTime)}
	} else {
		delete(p.rooms, l)
	}
}

// Penalize avoids a connector that took an escrow and did not do its part. One sender's word
// steers only its own payments: a connector may rightly serve a flood last, or turn it away.
func (p *Peer) Penalize(now protocol.Instant, sender string) {
	if sender != p.witness {
		if now.Sub(p.witnessPenalty.until) <= forgiveness {
			p.penalty.strike(now)
		}
		p.witness, p.witnessPenalty = sender, penalty{}
	}
	p.witnessPenalty.strike(now)
}

// A penalty lasts twice as long at each offence.
type penalty struct {
	until   protocol.Instant
	strikes int
}

// strike counts the payments that were already on their way as one offence.
func (s *penalty) strike(now protocol.Instant) {
	if now < s.until {
		return
	}
	if now.Sub(s.until) > forgiveness {
		s.strikes = 0
	}
	s.until = now.Add(min(firstPenalty<<s.strikes, maxPenalty))
	s.strikes = min(s.strikes+1, 10)
}

// Listing is the peer's latest that we have read, or nil.
func (p *Peer) Listing() *protocol.Listing { return p.listing }

// Relisting reports whether a later listing waits to be read.
func (p *Peer) Relisting() bool { return p.unread != nil }

// Free is what a connector last said that it could pay out on a ledger.
func (p *Peer) Free(ledger string) protocol.Amount { return p.rooms[Lane{Ledger: ledger}].amount }
