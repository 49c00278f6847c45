package protocol

import (
	"encoding/binary"

	"example.com/relay/protocol/wire"
)

// A connector pays a lost hop again only at a price that it can show was its own. It may have lost its disk and both its ledgers, and
// then only a third ledger has anything of the payment. So a route with more than one connector has their tagged prices in its stub.

func init() { wire.Register[PriceTags](187) }

// PriceTagSize is short, since every hop keeps the stub, and each guess costs a forger an executed escrow.
const PriceTagSize = 6

// MaxTaggedPrices bounds those in one PriceTags.
const MaxTaggedPrices = 2 * MaxPairs

// PriceTags goes before a connector's listing, and again whenever they are renewed. It has the replaced prices that are still firm too.
type PriceTags struct{ Prices []TaggedPrice }

func (m *PriceTags) Code(c *wire.Coder) { c.Fields(wire.List(&m.Prices)) }

// A TaggedPrice has a tag that only its connector can make or check. That also says in which ten minutes it was made.
type TaggedPrice struct {
	Pair Pair // With no gap or firm time.
	Tag  PriceTag
}

func (p *TaggedPrice) Code(c *wire.Coder) { c.Fields(&p.Pair, &p.Tag) }

// A PriceTag is such a tag.
type PriceTag [PriceTagSize]byte

func (t *PriceTag) Code(c *wire.Coder) { c.Array(t[:]) }

// Append writes it for a stub, whose hops name its ledgers. The zero value takes one byte.
func (p *TaggedPrice) Append(to []byte) []byte {
	if to = binary.AppendUvarint(to, p.Pair.Den); p.Pair.Den == 0 {
		return to
	}
	return append(binary.AppendUvarint(binary.AppendUvarint(to, p.Pair.Num), uint64(p.Pair.Fee)), p.Tag[:]...)
}

// ReadTaggedPrices undoes that for a route. It leaves out all but those of one connector.
func ReadTaggedPrices(data []byte, route []Hop, connector string) (prices []TaggedPrice) {
	number := func() uint64 {
		n, size := binary.Uvarint(data)
		data = data[max(size, 0):]
		return n
	}
	for i := 1; i < len(route); i++ {
		p := TaggedPrice{Pair: Pair{From: route[i-1].Ledger, To: route[i].Ledger, Den: number()}}
		if p.Pair.Den == 0 {
			continue
		}
		p.Pair.Num, p.Pair.Fee = number(), Amount(number())
		if data = data[copy(p.Tag[:], data):]; route[i-1].Payee == connector {
			prices = append(prices, p)
		}
	}
	return prices
}
