package protocol

import (
	"time"

	"example.com/relay/protocol/wire"
)

func init() {
	wire.Register[Room](83)
	wire.Register[Limits](173)
	wire.Register[Pledge](174)
	wire.Register[Crowded](197)
}

// Room tells a wallet where it can expect a yes without asking. A connector sends one for each
// of its accounts to every wallet that watches its listing, and it stands until the next, or until the
// link ends. It is no promise, and each amount is rounded down.
//
// Share, Small and Prompt are lines of credit: each bounds all that the wallet has under way through the account,
// from an attempt's first escrow to its end. So they need not change as its payments come and go.
type Room struct {
	Ledger string // On which the connector pays out.
	Room   Amount // The money that is free, to a power of two.
	Share  Amount // The line for any payment.
	Small  Amount // That for one of at most Room ÷ Lightness,
	Prompt Amount // and that for a prompt one.
	Excess Amount // Unless it is zero, so much paid into the account would take it above its ceiling. It is rounded up.
	// Paused says that the amounts are zero for a passing reason, such as a slow ledger, and not for lack of money.
	Paused bool
	// Capped, unless it is zero, is too much to pay out in universal mode, whatever the shares. It is rounded up, and half of it fits.
	Capped Amount
}

// Lightness is how many times over a connector's free money covers a small payment.
const Lightness = 32

func (m *Room) Code(c *wire.Coder) {
	c.Fields(&m.Ledger, &m.Room, &m.Share, &m.Prompt, &m.Excess, &m.Paused, &m.Capped, &m.Small)
}

// Crowded is a connector's or a notary's word that its machine is short of CPU. Percent is how much of its time is not idle, in which stolen time counts twice.
// It stands for CrowdedFor.
type Crowded struct{ Percent uint64 }

// CrowdedFor outlasts the relief that a machine gets as payments leave it.
const CrowdedFor = 15 * time.Second

func (m *Crowded) Code(c *wire.Coder) { c.Fields(&m.Percent) }

// Limits has the largest and the longest payments that a connector takes. It comes just before each Listing, and stands for as long as that.
type Limits struct {
	Pairs []Limit       // Those that have a largest payment, or a price that ends.
	Hold  time.Duration // The longest that a payment may lock its money, or zero if it does not say.
}

func (m *Limits) Code(c *wire.Coder) { c.Fields(wire.List(&m.Pairs), &m.Hold) }

// Unserved reports whether the connector takes no payment at all from the wallet to which it has sent this. It then has one Limit, which is zero.
func (m *Limits) Unserved() bool { return len(m.Pairs) == 1 && m.Pairs[0] == Limit{} }

// A Limit is the most that a pair pays out for one payment.
type Limit struct {
	From, To string
	Largest  Amount
	Lasts    time.Duration // For how much longer its price is offered, or zero if that is until it is replaced.
}

func (l *Limit) Code(c *wire.Coder) { c.Fields(&l.From, &l.To, &l.Largest, &l.Lasts) }

// Of returns a pair's limit, which is MaxAmount if it has none. The message may be nil.
func (m *Limits) Of(p *Pair) Limit {
	if m != nil {
		for _, l := range m.Pairs {
			if l.From == p.From && l.To == p.To {
				return l
			}
		}
	}
	return Limit{From: p.From, To: p.To, Largest: MaxAmount}
}

// Largest is the most that a pair pays out for one payment.
func (m *Limits) Largest(p *Pair) Amount { return m.Of(p).Largest }

// A Pledge has the listed prices on which a quote may be firm. A connector sends it just before a Listing, and again while they
// last. A wallet sends a quote's price back ahead of its order, since the connector may have forgotten it.
type Pledge struct{ Prices []SealedPrice }

func (m *Pledge) Code(c *wire.Coder) { c.Fields(wire.List(&m.Prices)) }

// A SealedPrice is one that only its connector can have written, or can check.
type SealedPrice struct {
	FirmPrice
	Run  Instant // When the process that wrote it began.
	Seal []byte
}

func (p *SealedPrice) Code(c *wire.Coder) {
	c.Fields(&p.FirmPrice, &p.Run, &p.Seal)
}

// A FirmPrice is honoured until some time, for payments up to some size.
type FirmPrice struct {
	Pair    Pair
	Largest Amount
	Until   Instant
}

func (p *FirmPrice) Code(c *wire.Coder) { c.Fields(&p.Pair, &p.Largest, &p.Until) }
