package generate

import (
	"cmp"
	"fmt"
	"math/big"
	"math/bits"
	"slices"

	"example.com/relay/internal/local"
	"example.com/relay/protocol"
)

// A currency is an asset and how many of its smallest units make a dollar. Dollars only size the amounts.
type currency struct {
	asset string
	scale int
	units protocol.Amount
}

var (
	currencies = []currency{
		{"USD", 2, 100}, {"EUR", 2, 92}, {"GBP", 2, 79}, {"JPY", 0, 151}, {"KES", 2, 12_930}, {"NGN", 2, 154_700},
		{"INR", 2, 8_340}, {"PHP", 2, 5_710}, {"UGX", 0, 3_720}, {"BRL", 2, 547}, {"KWD", 3, 307}, {"MXN", 2, 1_823},
	}
	token = currency{"TOK", 6, 1_000_400}
)

// everyone is the name of the trust that all have, unless a workload says otherwise.
const everyone = "all"

// A ledger is a place in Spec.Ledgers.
type ledger = int32

// A link is a direction between two ledgers. A corridor is one from a sender's to a receiver's.
type link struct{ from, to ledger }

func (l link) back() link { return link{l.to, l.from} }

// A price is what a connector asks to pass money on.
type price struct {
	num, den uint64
	fee      protocol.Amount
}

// of is what must come in for out to go out.
func (p price) of(out protocol.Amount) protocol.Amount {
	high, low := bits.Mul64(uint64(out), p.num)
	in, rest := bits.Div64(high, low, p.den)
	return protocol.Amount(in+min(rest, 1)) + p.fee
}

func (p price) compareRate(q price) int {
	pHigh, pLow := bits.Mul64(p.num, q.den)
	qHigh, qLow := bits.Mul64(q.num, p.den)
	return cmp.Or(cmp.Compare(pHigh, qHigh), cmp.Compare(pLow, qLow))
}

// An offer is one connector's price on one link.
type offer struct {
	price
	connector int // Its place in Spec.Connectors.
}

// A network is a Spec under construction, with its offers indexed.
type network struct {
	*local.Spec
	dice   dice
	units  []protocol.Amount   // By ledger.
	offers map[link][]offer    // The best rate first.
	into   map[ledger][]ledger // Those with an offer into each.
}

func newNetwork(d dice) *network {
	spec := &local.Spec{Format: 1, Bounds: local.Bounds{MessageMS: 100, SkewMS: 50}, Trust: map[string]local.TrustSpec{}}
	return &network{Spec: spec, dice: d, offers: map[link][]offer{}, into: map[ledger][]ledger{}}
}

// addNotaries adds notaries that everyone trusts, and returns their names.
func (n *network) addNotaries(count, f int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprintf("N%02d", i))
		n.Notaries = append(n.Notaries, local.NotarySpec{ID: names[i]})
	}
	n.Trust[everyone] = local.TrustSpec{Notaries: names, F: f}
	return names
}

func (n *network) addLedger(c currency, customers int) ledger {
	n.units = append(n.units, c.units)
	n.Ledgers = append(n.Ledgers, local.LedgerSpec{
		ID: fmt.Sprintf("L%02d", len(n.Ledgers)), Asset: c.asset, Scale: c.scale, Replicas: 3, Customers: customers, Trust: everyone,
	})
	return ledger(len(n.Ledgers) - 1)
}

// addConnector adds a firm that trades both ways on each link, for 15 to 40 basis points and 1 to 4 cents.
func (n *network) addConnector(links ...link) {
	firm := local.ConnectorSpec{ID: fmt.Sprintf("C%03d", len(n.Connectors)), Trust: everyone, Accounts: map[string]protocol.Amount{}}
	for _, both := range links {
		spread, cents := between[int64](n.dice, 15, 40), between(n.dice, 1, 4)
		for _, l := range []link{both, both.back()} {
			rate := big.NewRat(int64(n.units[l.from])*(10_000+spread), int64(n.units[l.to])*10_000)
			p := price{rate.Num().Uint64(), rate.Denom().Uint64(), n.amount(l.from, cents)}
			firm.Accounts[n.name(l.from)] = 0
			firm.Pairs = append(firm.Pairs, local.PairSpec{From: n.name(l.from), To: n.name(l.to), Rate: []uint64{p.num, p.den}, Fee: p.fee})
			if len(n.offers[l]) == 0 {
				n.into[l.to] = append(n.into[l.to], l.from)
			}
			n.offers[l] = append(n.offers[l], offer{p, len(n.Connectors)})
			slices.SortStableFunc(n.offers[l], func(a, b offer) int { return a.compareRate(b.price) })
		}
	}
	n.Connectors = append(n.Connectors, firm)
}

// addLine joins ledgers in a line, with two connectors between each two.
func (n *network) addLine(line ...ledger) {
	for range 2 {
		for _, l := range linksOf(line) {
			n.addConnector(l)
		}
	}
}

// addConnectors puts three firms on every link, and the rest by weight. One in five serves a second link.
func (n *network) addConnectors(count int, links []link, weights []float64) {
	firsts, totals := slices.Repeat(links, 3), runningTotals(weights)
	for len(firsts) < count {
		firsts = append(firsts, links[n.dice.weighted(totals)])
	}
	for _, first := range firsts {
		apart := slices.DeleteFunc(slices.Clone(links), func(l link) bool {
			return l.from == first.from || l.from == first.to || l.to == first.from || l.to == first.to
		})
		if len(apart) > 0 && n.dice.fraction() < 0.2 {
			n.addConnector(first, pick(n.dice, apart))
		} else {
			n.addConnector(first)
		}
	}
}

func (n *network) name(l ledger) string { return n.Ledgers[l].ID }

func (n *network) amount(l ledger, cents int) protocol.Amount {
	return max(1, protocol.Amount(cents)*n.units[l]/100)
}

// thinnest is the least that the connectors of any link of a path have to pay out, in cents.
func (n *network) thinnest(path []ledger) int {
	var capitals []int
	for _, l := range linksOf(path) {
		var capital protocol.Amount
		for _, o := range n.offers[l] {
			capital += n.Connectors[o.connector].Accounts[n.name(l.to)]
		}
		capitals = append(capitals, int(capital*100/n.units[l.to]))
	}
	return slices.Min(capitals)
}

func linksOf(path []ledger) (links []link) {
	for i := 1; i < len(path); i++ {
		links = append(links, link{path[i-1], path[i]})
	}
	return links
}

func runningTotals(weights []float64) []float64 {
	totals := slices.Clone(weights)
	for i := 1; i < len(totals); i++ {
		totals[i] += totals[i-1]
	}
	return totals
}
