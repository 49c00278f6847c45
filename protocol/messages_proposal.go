package protocol

import (
	"time"

	"example.com/relay/protocol/wire"
)

// This file is the conversation of a sender's wallet with connectors and with
// the receiver's wallet. None of it locks money or binds anyone. A bare
// *Charter goes ahead of the first proposal that needs it.

func init() {
	wire.Register[WatchListing](50)
	wire.Register[Listing](51)
	wire.Register[Propose](52)
	wire.Register[Invite](53)
	wire.Register[Answer](54)
	wire.Register[Release](55)
	wire.Register[Withdraw](56)
	wire.Register[Progress](57)
	wire.Register[WatchMarket](58)
	wire.Register[Hearsay](59)
	wire.Register[Informed](68)
	wire.Register[Unwatch](69)
}

// WatchListing asks a connector or a wallet for its Listing, now and at every change.
type WatchListing struct{}

func (*WatchListing) Code(*wire.Coder) {}

// A Listing is a connector's signed price list. A wallet's or a ledger's has no pairs, and says what it waits for.
type Listing struct {
	Issued    Instant
	Trust     Trust
	Pairs     []Pair
	Standing  bool          // All of a wallet's accounts accept automatically, so payments to it may be prompt.
	Invite    bool          // The wallet asks for a Confirm before each payment.
	Parties   bool          // The connector needs party data. None of this release does.
	Commit    time.Duration // The least that a ledger has lately taken.
	Delays    []Delay
	Signature Signature
}

// MaxPairs bounds a price list.
const MaxPairs = 256

func (m *Listing) Code(c *wire.Coder) {
	c.Fields(&m.Issued, &m.Trust, wire.List(&m.Pairs), &m.Standing, &m.Invite, &m.Parties, &m.Commit, wire.List(&m.Delays), &m.Signature)
}

// Statement is what the lister signs.
func (m *Listing) Statement() Hash {
	return Digest("listing", &m.Issued, &m.Trust, wire.List(&m.Pairs), &m.Standing, &m.Invite, &m.Parties, &m.Commit, wire.List(&m.Delays))
}

// A Delay is what a lister has seen of a peer.
type Delay struct {
	Peer      string
	RoundTrip time.Duration
	Missing   uint64 // Of a notary's votes, in a thousand.
}

// MaxDelays bounds those of a listing.
const MaxDelays = 1024

func (d *Delay) Code(c *wire.Coder) { c.Fields(&d.Peer, &d.RoundTrip, &d.Missing) }

// WatchMarket asks another wallet for every listing that it has, as Hearsay, now and as they change.
type WatchMarket struct{}

func (*WatchMarket) Code(*wire.Coder) {}

// Informed follows the listings that a wallet had when it was sent a WatchMarket.
type Informed struct{}

func (*Informed) Code(*wire.Coder) {}

// Unwatch undoes a WatchListing and a WatchMarket.
type Unwatch struct {
	HangUp bool // The sender has no other use for the link, and asks the receiver to end it.
}

func (m *Unwatch) Code(c *wire.Coder) { c.Fields(&m.HangUp) }

// Hearsay is a listing that a wallet passes on. One that is sent a WatchListing passes on its ledger's.
type Hearsay struct {
	Lister  string // A connector, a wallet, or the replica that signed.
	Listing Listing
}

func (m *Hearsay) Code(c *wire.Coder) { c.Fields(&m.Lister, &m.Listing) }

// A Pair is a connector's price for one direction.
type Pair struct {
	From, To string
	Num, Den uint64
	Fee      Amount
	Gap      time.Duration // How much later than its outgoing escrow its incoming one must expire.
	Firm     time.Duration // How long it honours this price after replacing it.
}

func (p *Pair) Code(c *wire.Coder) { c.Fields(&p.From, &p.To, &p.Num, &p.Den, &p.Fee, &p.Gap, &p.Firm) }

// Price is what the connector must get on From to escrow out on To.
func (p *Pair) Price(out Amount) (in Amount, ok bool) {
	if in, ok = out.ScaleUp(p.Num, p.Den); ok {
		in, ok = in.Plus(p.Fee)
	}
	return in, ok && in.Valid()
}

// Propose asks a connector whether it would forward a payment. If so, it keeps
// the money aside for a moment.
type Propose struct {
	Tag   uint64
	Terms Terms
	In    Hop
	Leg   Leg
	// Until, if set, asks the connector to wait that long for the money, instead of giving a refusal that is passing.
	Until Instant
	// Trial asks only whether so large a payment would fit if no other were under way, for a quote. Nothing is kept aside or recorded.
	Trial bool
}

func (m *Propose) Code(c *wire.Coder) { c.Fields(&m.Tag, &m.Terms, &m.In, &m.Leg, &m.Until, &m.Trial) }

// An Invitation is the receiver's part in a payment, and the last letter of its route.
type Invitation struct {
	Details      Details
	Ledgers      []string      // Of the route, for Submit.
	Requirements []Requirement // In the order of the route.
	Annex        *Annex
	Nonce        ShortNonce // Only in a letter.
}

func (m *Invitation) Code(c *wire.Coder) {
	c.Fields(&m.Details, &m.Ledgers, wire.List(&m.Requirements), wire.Optional(&m.Annex), &m.Nonce)
}

// A ShortNonce is the start of one whose other bytes are zero.
type ShortNonce [16]byte

func (n *ShortNonce) Code(c *wire.Coder) { c.Array(n[:]) }

// abridged leaves out the details that the receiver can tell from the ledgers and its own hop, since every hop keeps the letter.
func (m Invitation) abridged(last *Hop) Invitation {
	d, short := &m.Details, len(m.Nonce)
	if d.Sender.Ledger == m.Ledgers[0] && d.Receiver == (Address{last.Ledger, last.Payee}) && d.Amount == last.Amount &&
		ShortNonce(d.Nonce[:short]) != (ShortNonce{}) && ShortNonce(d.Nonce[short:]) == (ShortNonce{}) {
		m.Nonce = ShortNonce(d.Nonce[:short])
		d.Sender.Ledger, d.Receiver, d.Amount, d.Nonce = "", Address{}, 0, Hash{}
	}
	return m
}

// complete undoes that. If the escrow is not as the origin planned it, the details then have another digest than its terms.
func (m *Invitation) complete(e *Escrow) {
	if d := &m.Details; m.Nonce != (ShortNonce{}) && len(m.Ledgers) > 0 {
		d.Sender.Ledger, d.Receiver, d.Amount, d.Nonce = m.Ledgers[0], Address{m.Ledgers[len(m.Ledgers)-1], e.Payee}, e.Amount, Hash{}
		copy(d.Nonce[:], m.Nonce[:])
	}
	m.Nonce = ShortNonce{}
}

// Invite asks the receiver's wallet whether it would take a payment.
type Invite struct {
	Tag     uint64
	Terms   Terms
	Details Details
	Expiry  Instant
}

func (m *Invite) Code(c *wire.Coder) { c.Fields(&m.Tag, &m.Terms, &m.Details, &m.Expiry) }

// Answer answers the Propose or Invite with the same Tag. A receiver's wallet that is nearly full
// of an origin's offers sends it Unavailable with no Tag, and is then invited to each payment for a while.
type Answer struct {
	Tag     uint64
	Refusal Refusal
	// Room is roughly the most that a connector could pay out next on the same
	// ledger, so that wallets can move on before it has to refuse them.
	Room Amount
	// Share is the part of Room that a newcomer could have, with the same
	// destination and deadline. It does not depend on who this payment's parties are.
	Share Amount
	// Standing, from a receiver's wallet, says that the account accepts automatically, so the payment may be prompt.
	Standing bool
	// Passing, from a connector, says that only other payments are in the way, so this one may wait its turn.
	Passing bool
}

func (m *Answer) Code(c *wire.Coder) {
	c.Fields(&m.Tag, &m.Refusal, &m.Room, &m.Share, &m.Standing, &m.Passing)
}

// Release tells a connector that a proposal it agreed to will not go ahead.
type Release struct {
	Details Hash   // As in the terms. It outlasts a change of route, which changes their consents.
	Ledger  string // Of the incoming hop.
}

func (m *Release) Code(c *wire.Coder) { c.Fields(&m.Details, &m.Ledger) }

// Withdraw asks the receiver's wallet to decline a payment that is stuck on its
// way, so that the money comes back before the deadline. It answers with Progress.
type Withdraw struct {
	Terms      Terms
	Invitation Invitation
}

func (m *Withdraw) Code(c *wire.Coder) { c.Fields(&m.Terms, &m.Invitation) }

// Progress is news for the sender's wallet. From a connector, it says why it
// will not forward. From the receiver, OK says that the escrow has arrived,
// and a refusal says that the receiver will never sign.
type Progress struct {
	Payment  PaymentID
	Refusal  Refusal
	Answered bool // It has arrived, and now waits for the committee, not for the receiver.
}

func (m *Progress) Code(c *wire.Coder) { c.Fields(&m.Payment, &m.Refusal, &m.Answered) }
