package config

import (
	"cmp"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
)

// A wrong rate gives a connector's money away as fast as customers can take it. Two checks find most such mistakes:
// no circle of a connector's pairs may pay out more than it takes in, and no rate may jump.

const defaultPriceBand = 20

// Rates are the last that a connector offered, by Pair.Direction.
type Rates map[string][2]uint64

// Direction names a pair among its connector's.
func (p Pair) Direction() string { return p.From + " to " + p.To }

// price is what one unit on To costs on From. Fees are left out, since a large payment makes nothing of them.
func price(rate [2]uint64) *big.Rat {
	return new(big.Rat).SetFrac(new(big.Int).SetUint64(rate[0]), new(big.Int).SetUint64(rate[1]))
}

// DoubtedPrices says what is wrong with each open pair that must not be offered, by its place in the list.
func (c *ConnectorSettings) DoubtedPrices(last Rates) map[int]error {
	doubted := map[int]error{}
	var open []int
	for i, p := range c.Pairs {
		if p.Closed || p.Rate[0] == 0 || p.Rate[1] == 0 {
			continue
		}
		open = append(open, i)
		if err := c.checkJump(p, last[p.Direction()]); err != nil {
			doubted[i] = err
		}
	}
	for circle := c.losingCircle(open); circle != nil && !c.AllowLoss; circle = c.losingCircle(open) {
		err := c.describeCircle(circle)
		for _, i := range circle {
			doubted[i] = err
		}
		open = slices.DeleteFunc(open, func(i int) bool { return slices.Contains(circle, i) })
	}
	return doubted
}

func (c *ConnectorSettings) checkJump(p Pair, was [2]uint64) error {
	if was[0] == 0 || was[1] == 0 || p.Was != nil && *p.Was == was {
		return nil
	}
	change, within := c.compare(p.Rate, was)
	if within {
		return nil
	}
	return fmt.Errorf("the rate from %s would go from [%d, %d] to [%d, %d], a factor of %s, and price_band allows %d%%: "+
		"if that is meant, add was = [%[2]d, %[3]d] to the pair", p.Direction(), was[0], was[1], p.Rate[0], p.Rate[1], change.FloatString(2), c.band())
}

// losingCircle returns some of the pairs, in order, whose prices multiply to less than 1, or nil. It is Bellman and Ford's search.
func (c *ConnectorSettings) losingCircle(among []int) []int {
	cheapest, last := map[string]*big.Rat{}, map[string]int{} // Of any chain of pairs that ends on a ledger.
	for _, i := range among {
		cheapest[c.Pairs[i].From], cheapest[c.Pairs[i].To] = big.NewRat(1, 1), big.NewRat(1, 1)
	}
	changed := ""
	for range cheapest {
		changed = ""
		for _, i := range among {
			p := c.Pairs[i]
			if cost := new(big.Rat).Mul(cheapest[p.From], price(p.Rate)); cost.Cmp(cheapest[p.To]) < 0 {
				cheapest[p.To], last[p.To], changed = cost, i, p.To
			}
		}
		if changed == "" {
			break
		}
	}
	if changed == "" {
		return nil
	}
	for range cheapest { // A chain that still gets cheaper comes out of a circle.
		changed = c.Pairs[last[changed]].From
	}
	circle := []int{last[changed]}
	for at := c.Pairs[last[changed]].From; at != changed; at = c.Pairs[last[at]].From {
		circle = append(circle, last[at])
	}
	slices.Reverse(circle)
	return circle
}

func (c *ConnectorSettings) describeCircle(circle []int) error {
	gain, steps := big.NewRat(1, 1), []string(nil)
	for _, i := range circle {
		p := c.Pairs[i]
		gain.Quo(gain, price(p.Rate))
		steps = append(steps, fmt.Sprintf("%s at [%d, %d]", p.Direction(), p.Rate[0], p.Rate[1]))
	}
	return fmt.Errorf("anyone who paid from %s would end with %s times what they began with, at your expense: "+
		"a rate is what you ask on 'from' for what you pay on 'to'", strings.Join(steps, ", and then from "), gain.FloatString(4))
}

// CheckPrices refuses the prices that DoubtedPrices does. Load does not: a connector must start and claim all the same.
func (n *Node) CheckPrices(last Rates) error {
	if n.Connector == nil {
		return nil
	}
	r, doubted := n.reviewFile(), n.Connector.DoubtedPrices(last)
	said := map[error]bool{nil: true}
	for i := range n.Connector.Pairs {
		r.need(said[doubted[i]], fmt.Sprintf("connector.pairs.%d.rate", i), "%v", doubted[i])
		said[doubted[i]] = true
	}
	return errors.Join(r.problems...)
}

// CheckBand refuses a fed rate that is too far from its pair's own.
func (c *ConnectorSettings) CheckBand(p Pair, fed [2]uint64) error {
	if change, within := c.compare(fed, p.Rate); !within {
		return fmt.Errorf("[%d, %d] differs from the pair's rate of [%d, %d] by a factor of %s, and price_band allows %d%%: if that is meant, change the rate in the connector's file",
			fed[0], fed[1], p.Rate[0], p.Rate[1], change.FloatString(2), c.band())
	}
	return nil
}

func (c *ConnectorSettings) band() int64 { return int64(cmp.Or(c.PriceBand, defaultPriceBand)) }

// compare returns the larger of two rates over the smaller, and whether that is within the band.
func (c *ConnectorSettings) compare(a, b [2]uint64) (change *big.Rat, within bool) {
	change = new(big.Rat).Quo(price(a), price(b))
	if change.Cmp(big.NewRat(1, 1)) < 0 {
		change.Inv(change)
	}
	return change, change.Cmp(big.NewRat(100+c.band(), 100)) <= 0
}
