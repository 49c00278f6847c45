package connector

import (
	"fmt"

	"example.com/relay/internal/connector/claims"
	"example.com/relay/internal/connector/consents"
	"example.com/relay/internal/connector/liquidity"
	"example.com/relay/protocol"
)

// A forward is an escrow that pays us, and what we are doing about it. It lasts
// until the outgoing slot is settled, since only then do we know what we are owed.
//
// incoming.go and early.go begin one, payout.go fills its slot, and outgoing.go ends it. resume.go is for those that an earlier run may have begun.
type forward struct {
	stage   stage
	outHeld bool // We have seen the outgoing escrow prepared,
	aborted bool // and the incoming one refunded.
	again   bool // We had prepared it, and its ledger has begun a new era since.
	adopted bool // Another run filled the slot.

	hasSpare bool // See spares.go.

	from, to        *account
	allotment       *liquidity.Allotment // While our money is locked, or about to be.
	place           place
	inRoom, outRoom seat  // In the connector's room, and in the outgoing account's.
	stake           stake // If it is universal, and we have seen our money locked or set aside.

	advance  *liquidity.Advance // If we locked early.
	unproven protocol.Amount    // What it counts for in its origin's share of such.
	consent  *consents.Consent  // If we have consented.
	linked   protocol.Hash      // See link.

	payment protocol.PaymentID
	key     protocol.Hash // Of the onward slot.
	outID   protocol.EscrowID
	out     locked // If outHeld.

	in   protocol.Escrow // If we locked early, as the Lock described it.
	leg  protocol.Leg
	keys protocol.LetterKeys
}

// A stage is how far a forward has come. A healthy one is arrived, paying, funded and then ended.
type stage uint8

const (
	arrived stage = iota // It has not been taken on.
	waiting              // For the outgoing ledger's stream, or for a reading of the slot.
	tracing              // For the other ledgers to say that none has the slot filled.
	paying               // Our Prepare is on its way, and the money is reserved.
	funded               // Our money is in the slot.
	voiding              // We have given it up, and our Void is on its way.
	ended
)

var stageNames = [...]string{"arrived", "waiting", "tracing", "paying", "funded", "voiding", "ended"}

// follows has the stages that may come after each. A slot can turn out to be filled at any time, and a new era takes a payout back to waiting.
var follows = [...]uint8{
	arrived: 1<<waiting | 1<<paying | 1<<funded | 1<<voiding | 1<<ended,
	waiting: 1<<tracing | 1<<paying | 1<<funded | 1<<voiding | 1<<ended,
	tracing: 1<<waiting | 1<<funded | 1<<voiding | 1<<ended,
	paying:  1<<funded | 1<<ended,
	funded:  1<<waiting | 1<<voiding | 1<<ended,
	voiding: 1<<funded | 1<<ended,
	ended:   0,
}

func (f *forward) enter(next stage) {
	switch {
	case next == f.stage:
	case follows[f.stage]&(1<<next) == 0:
		panic(fmt.Sprintf("connector: the forward of escrow %s is %s, and cannot become %s", f.in.ID, stageNames[f.stage], stageNames[next]))
	case next == paying:
		f.to.reserved += f.leg.Out.Amount
	case f.stage == paying:
		f.to.reserved -= f.leg.Out.Amount
	}
	f.stage = next
}

// track takes a forward on. We consent at once, whatever becomes of it, since we may have locked before we started.
func (c *Connector) track(f *forward, to *account) {
	f.to, f.outID = to, f.slot().On(to.id)
	c.forwards[f.key] = f
	if f.in.Terms.Mode == protocol.Universal && !f.from.claims.Knows(f.in.ID) {
		f.from.claims.Hold(f.in.ID, f.payment, f.in.Expiry, claims.MaxHeld)
	}
	if !f.advance.Unbacked() {
		c.consent(f)
	}
}

// untrack ends a forward. If its outgoing escrow is still held, the account has that from now on.
func (c *Connector) untrack(f *forward) {
	if f.stage == ended {
		return
	}
	f.enter(ended)
	delete(c.forwards, f.key)
	if f.consent != nil {
		c.consents.Forget(f.consent)
	}
	if f.outHeld {
		f.to.noteOutgoing(f.key, f.out)
	}
}

// consent consents to a forward whose incoming escrow we have read from its ledger, if its letter asks for that.
// It checks no price: a consent releases only an escrow that we locked for this very link, and we checked then.
func (c *Connector) consent(f *forward) {
	if f.advance.Unbacked() {
		panic("connector: a consent on the word of a Lock")
	}
	if !f.in.Terms.NeedsConsents() || f.leg.Consent == nil {
		return
	}
	key, ours := c.config.Holding(*f.leg.Consent) // Even if it has since been revoked.
	if destination := c.config.Network.Ledger(f.leg.Destination); ours && destination != nil && destination.Wallet != "" {
		f.consent = c.consents.Give(key, f.payment, f.link(), destination.Wallet)
	}
}

func (f *forward) link() protocol.Hash {
	if f.linked == (protocol.Hash{}) {
		f.linked = protocol.Link(f.in.ID, f.inHop(), f.leg.Out)
	}
	return f.linked
}

func (f *forward) slot() protocol.Slot { return protocol.Slot{Payer: f.in.Payee, Key: f.key} }

// void has the ledger remember the slot for as long as a Prepare could fill it.
func (f *forward) void() *protocol.Void {
	return &protocol.Void{Slot: f.slot(), Deadline: max(f.in.Terms.Deadline, f.leg.Out.Expiry)}
}

func (f *forward) inHop() protocol.Hop { return hopOf(f.from, &f.in) }

func hopOf(on *account, e *protocol.Escrow) protocol.Hop {
	return protocol.Hop{Ledger: on.id, Payee: e.Payee, Amount: e.Amount, Expiry: e.Expiry}
}

// decides reports whether the slot that a forward follows is the one on the ledger that its letter names.
// No process of ours fills any other, so only that one's closing shows that we will never pay out.
func (f *forward) decides() bool { return f.to.id == f.leg.Out.Ledger }

func (f *forward) mustDecide(deed string) {
	if !f.decides() {
		panic(fmt.Sprintf("connector: %s escrow %s by a slot on %s, and its letter names %q", deed, f.in.ID, f.to.id, f.leg.Out.Ledger))
	}
}

// givenUp reports whether a forward has no letters left, and so must never be forwarded. It lasts if its Void finds the slot filled.
func (f *forward) givenUp() bool { return len(f.in.Route.Letters) == 0 }

func (c *Connector) tellOrigin(f *forward, why protocol.Refusal) {
	if c.config.Network.Member(f.in.Route.Origin) != nil {
		c.out.Send(f.in.Route.Origin, &protocol.Progress{Payment: f.payment, Refusal: why})
	}
}
