package notes

import (
	"encoding/base64"
	"slices"
	"strings"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const (
	// maxBareID is more than a quote's ID with the longest route and names, and all that a note has room for.
	maxBareID = 1280
	// maxPledgedID is more than that with the longest pledges.
	maxPledgedID = 2048
)

// A Quote is what its ID says. Nothing else is kept of it, so any process of the wallet can honour it.
type Quote struct {
	Mode               protocol.Mode
	Hops               []protocol.Hop
	Fee                protocol.Amount
	Expires, FirmUntil protocol.Instant
	Seal               []byte
}

func (q *Quote) Code(c *wire.Coder) {
	c.Fields(&q.Mode, wire.List(&q.Hops), &q.Fee, &q.Expires, &q.FirmUntil, &q.Seal)
}

// pledges follow the name of a firm quote's last payee. Nothing else reads that, so a partner of the release before can honour the quote.
type pledges struct {
	Prices []protocol.SealedPrice
	Seal   []byte // Of the quote without them.
}

const beforePledges = "\x00"

func (p *pledges) Code(c *wire.Coder) { c.Fields(wire.List(&p.Prices), &p.Seal) }

func init() {
	wire.Stored[Quote]("ID of a quote", 1)
	wire.Stored[pledges]("pledges of a quote", 1)
}

// ID is the quote as text.
func (q *Quote) ID() string { return base64.RawURLEncoding.EncodeToString(wire.Encode(q)) }

// Pledged returns a copy of a sealed quote that has its connectors' prices too, and is yet to be sealed.
func (q *Quote) Pledged(prices []protocol.SealedPrice) *Quote {
	with := *q
	with.Hops, with.Seal = slices.Clone(q.Hops), nil
	with.Hops[len(q.Hops)-1].Payee += beforePledges + string(wire.Encode(&pledges{prices, q.Seal}))
	return &with
}

// ReadQuote takes an ID apart. The quote is nil unless that is well formed.
func ReadQuote(id string) (bare *Quote, prices []protocol.SealedPrice) {
	if id == "" || len(id) > maxPledgedID {
		return nil, nil
	}
	q, p := new(Quote), new(pledges)
	data, err := base64.RawURLEncoding.DecodeString(id)
	if err != nil || wire.Decode(data, q) != nil || len(q.Hops) == 0 {
		return nil, nil
	}
	last := &q.Hops[len(q.Hops)-1]
	if payee, rest, pledged := strings.Cut(last.Payee, beforePledges); pledged {
		if wire.Decode([]byte(rest), p) != nil || len(p.Prices) == 0 {
			return nil, nil
		}
		last.Payee, q.Seal = payee, p.Seal
		id = q.ID()
	}
	if len(id) > maxBareID {
		return nil, nil
	}
	return q, p.Prices
}

// Bare returns a quote's ID without its pledges. That is what identifies an order, and so what a stub must have room for.
func Bare(id string) string {
	if q, prices := ReadQuote(id); len(prices) > 0 {
		return q.ID()
	}
	return id
}

// Amount is what the receiver gets.
func (q *Quote) Amount() protocol.Amount { return q.Hops[len(q.Hops)-1].Amount }

// Cost is what the sender pays.
func (q *Quote) Cost() protocol.Amount { return q.Hops[0].Amount + q.Fee }
