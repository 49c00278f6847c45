package notes

import (
	"example.com/relay/internal/wallet/accounts/fees"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// Options are what few orders ask for.
type Options struct {
	// FixedSend says that MaxCost is exactly what the sender pays, and Amount the least that the receiver gets.
	FixedSend bool
	Quote     string // The bare ID of one whose amounts are to be paid exactly.
	Returns   protocol.PaymentID
	Private   protocol.Hash // A digest of its party data and its receiver's name, if it has either.
}

func (o *Options) Code(c *wire.Coder) { c.Fields(&o.FixedSend, &o.Quote, &o.Returns, &o.Private) }

// An order keeps its options as a string, so that orders stay small and can be compared: a byte for FixedSend, the two hashes, and the quote.
const (
	returnsAt = 1
	privateAt = returnsAt + len(protocol.Hash{})
	quoteAt   = privateAt + len(protocol.Hash{})
)

// Plain reports whether an order has no options.
func (o *Order) Plain() bool { return o.options == "" }

// Options returns the order's, or zeros.
func (o *Order) Options() (options Options) {
	if !o.Plain() {
		options.FixedSend, options.Quote = o.options[0] != 0, o.options[quoteAt:]
		copy(options.Returns[:], o.options[returnsAt:])
		copy(options.Private[:], o.options[privateAt:])
	}
	return options
}

// SetOptions gives it some.
func (o *Order) SetOptions(options Options) {
	if options == (Options{}) {
		return
	}
	var fixed [quoteAt]byte
	if options.FixedSend {
		fixed[0] = 1
	}
	copy(fixed[returnsAt:], options.Returns[:])
	copy(fixed[privateAt:], options.Private[:])
	o.options = string(fixed[:]) + options.Quote
}

// Exact reports whether its sender pays all of MaxCost.
func (o *Order) Exact() bool { return !o.Plain() && (o.Options().FixedSend || o.Options().Quote != "") }

// A Deal is what a wallet has settled about an order that has options or a fee. It is shared, and so is replaced and never changed.
type Deal struct {
	Tariff   fees.Tariff
	Original protocol.EscrowID  // That paid the sender, if this is a return.
	Sealed   []byte             // Its Private part. A stub leaves this out.
	Pledged  string             // Its quote's ID, if that came with pledges. A stub leaves this out too.
	Proof    *protocol.Original // Of a return. It is never written down.
	Clear    *Private           // What Sealed holds, if this process sealed it. Nor is this.
}

func (d *Deal) Code(c *wire.Coder) { c.Fields(&d.Tariff, &d.Original, &d.Sealed) }

// Private is the part of an order that its ledger must not read.
type Private struct {
	Parties *protocol.Parties
	Name    string // The receiver's.
	Attachment
}

// An Attachment says how a provider has changed the party data that its customer gave. It is zero if it has not.
type Attachment struct {
	Members   []string // The names of the provider's.
	Displaced string   // An object of the customer's that they replaced. Empty if the customer gave no data.
}

func (p *Private) Code(c *wire.Coder) { c.Fields(wire.Optional(&p.Parties), &p.Name) }

// attached is how one with an Attachment is written.
type attached Private

func (p *attached) Code(c *wire.Coder) {
	c.Fields(wire.Optional(&p.Parties), &p.Name, &p.Members, &p.Displaced)
}

// Bytes is its encoding.
func (p *Private) Bytes() []byte {
	if p.Members != nil {
		return wire.Encode((*attached)(p))
	}
	return wire.Encode(p)
}

// ReadPrivate reports false if the bytes are not one.
func ReadPrivate(data []byte) (p Private, ok bool) {
	ok = wire.Decode(data, &p) == nil || wire.Decode(data, (*attached)(&p)) == nil
	return p, ok
}

// HasPrivate reports whether the order has a private part, which is its customer's or its provider's.
func (n *Note) HasPrivate() bool {
	return n.Deal != nil && len(n.Deal.Sealed) > 0 || n.Order.Options().Private != protocol.Hash{}
}

// Dealt returns the note's deal, or zeros.
func (n *Note) Dealt() Deal {
	if n.Deal == nil {
		return Deal{}
	}
	return *n.Deal
}

// Amount is what the attempt delivers.
func (n *Note) Amount() protocol.Amount {
	if !n.Order.Plain() && len(n.Hops) > 0 {
		return n.Hops[len(n.Hops)-1].Amount
	}
	return n.Order.Amount
}

// Cost is all that the sender pays, if its escrow is for some amount.
func (n *Note) Cost(amount protocol.Amount) protocol.Amount {
	switch {
	case n.Deal == nil:
		return amount
	case n.Order.Exact():
		return n.Order.MaxCost
	}
	return amount + n.Deal.Tariff.On(amount)
}

// Rider is for the attempt's first escrow.
func (n *Note) Rider() *protocol.Rider {
	if n.Deal == nil {
		return nil
	}
	first := n.Hops[0].Amount
	return &protocol.Rider{Fee: n.Cost(first) - first, Returns: n.Deal.Original}
}

type extras struct {
	Options
	Deal
}

func init() {
	wire.Stored[extras]("extras of a wallet note", 1)
	wire.Stored[Private]("private part of an order", 1)
	wire.Stored[attached]("private part of an order, with its provider's data", 2) // Its version tells it from a plain one.
}

func (x *extras) Code(c *wire.Coder) { c.Fields(&x.Options, &x.Deal) }

// extrasOf is empty for most notes.
func extrasOf(n *Note, stub bool) []byte {
	if n.Deal == nil && n.Order.Plain() {
		return nil
	}
	x := &extras{n.Order.Options(), n.Dealt()}
	if stub && len(x.Sealed) > 0 && x.Private == (protocol.Hash{}) {
		x.Sealed = []byte{0} // Nothing else would show that the provider's data is lost, and the next attempt would go without it.
	} else if stub {
		x.Sealed = nil
	} else if x.Pledged != "" && len(x.Pledged) <= maxBareID {
		x.Quote = x.Pledged
	}
	return wire.Encode(x)
}

func (n *Note) readExtras(data []byte) error {
	if len(data) == 0 {
		return nil
	}
	x := new(extras)
	err := wire.Decode(data, x)
	if bare := Bare(x.Quote); bare != x.Quote {
		x.Quote, x.Pledged = bare, x.Quote
	}
	n.Order.SetOptions(x.Options)
	n.Deal = &x.Deal
	return err
}
