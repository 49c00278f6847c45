package config

import (
	"fmt"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A price is a rate as people write it, in whole units: "0.88 KES per JPY". It names both assets,
// since a bare 28.45 may be either way up, and a pair with no reverse has nothing else to catch that.

var priceSyntax = regexp.MustCompile(`^(\d{1,19}(?:\.\d{1,19})?)(?: *(\pL\S*?)( +per +| */ *)(\S+))?$`)

// ParsePrice returns the exact rate of a pair between two ledgers. Either asset may come first. If they are the same, it is what is asked for one that is paid out.
func ParsePrice(text string, from, to *Ledger) (rate [2]uint64, _ error) {
	parts := priceSyntax.FindStringSubmatch(strings.TrimSpace(text))
	if parts == nil {
		return rate, fmt.Errorf("%.80q is not a price: write it like '1.25 %s per %s'", text, from.Asset, to.Asset)
	}
	names := func(a, b *Ledger) bool {
		return strings.EqualFold(parts[2], a.Asset) && strings.EqualFold(parts[4], b.Asset)
	}
	asked, _ := new(big.Rat).SetString(parts[1])
	switch {
	case asked.Sign() == 0:
		return rate, fmt.Errorf("a price must be above zero")
	case strings.Contains(parts[3], "/"):
		return rate, fmt.Errorf("a slash can be read either way up: write '%s %.16s per %.16s' if you mean what currency markets do, or else '%[1]s %.16[3]s per %.16[2]s'", parts[1], parts[4], parts[2])
	case names(from, to), parts[2] == "" && from.Asset == to.Asset:
	case names(to, from):
		asked.Inv(asked)
	default:
		return rate, fmt.Errorf("say which way up the price is: '%s %s per %s', or '%[1]s %[3]s per %[2]s'", parts[1], from.Asset, to.Asset)
	}
	if asked.Mul(asked, units(from, to)); !asked.Num().IsUint64() || !asked.Denom().IsUint64() {
		return rate, fmt.Errorf("%s has too many digits", parts[1])
	}
	return [2]uint64{asked.Num().Uint64(), asked.Denom().Uint64()}, nil
}

// units turns a rate between whole units into one between the smallest.
func units(from, to *Ledger) *big.Rat {
	power := func(l *Ledger) *big.Int { return new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(l.Scale)), nil) }
	return new(big.Rat).SetFrac(power(from), power(to))
}

// FormatPrice writes a pair's rate as what it asks for one whole unit, to six figures.
func FormatPrice(rate [2]uint64, from, to *Ledger) string {
	asked := price(rate)
	value, _ := asked.Quo(asked, units(from, to)).Float64()
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(value, 'e', 5, 64), 64)
	return strconv.FormatFloat(rounded, 'f', -1, 64) + " " + from.Asset + " per " + to.Asset
}

// resolvePrices gives each pair that has a price its rate, once the directory has its ledgers. Other nodes may share the settings.
func (n *Node) resolvePrices() {
	if n.Connector == nil || !slices.ContainsFunc(n.Connector.Pairs, Pair.unresolved) {
		return
	}
	n.Connector = new(*n.Connector)
	n.Connector.Pairs = slices.Clone(n.Connector.Pairs)
	for i, p := range n.Connector.Pairs {
		if from, to := n.Network.Ledger(p.From), n.Network.Ledger(p.To); p.unresolved() && from != nil && to != nil {
			n.Connector.Pairs[i].Rate, _ = ParsePrice(p.Price, from, to) // The review says what is wrong.
		}
	}
}

func (p Pair) unresolved() bool { return p.Price != "" && p.Rate == [2]uint64{} }

func (r *review) rate(p Pair, at string) {
	from, to := r.Network.Ledger(p.From), r.Network.Ledger(p.To)
	switch {
	case p.Price == "":
		r.need(p.Rate[0] > 0 && p.Rate[1] > 0, at+"rate",
			"write two positive integers: rate = [3, 2] asks 3 on 'from' for every 2 on 'to'. Or write a price, as in price = '0.88 KES per JPY'")
	case from != nil && to != nil:
		rate, err := ParsePrice(p.Price, from, to)
		if r.need(err == nil, at+"price", "%v", err) {
			r.need(rate == p.Rate, at+"price", "the pair has a rate too, which is another: keep one")
		}
	}
}
