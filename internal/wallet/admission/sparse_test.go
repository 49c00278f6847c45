package admission

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"example.com/relay/protocol"
)

// A country is a model of a large network. Forty of its wallets are each ordered 20 to 200 payments a second, in lanes of which most are sparse.
// A payment waits in one queue that all share, and then takes a time that no load changes, which is mostly beats and slow machines.
type country struct {
	typical  time.Duration // The median of that time.
	capacity float64       // Of the queue, as a multiple of the usual demand.
	demand   float64       // Likewise.
	slow     float64       // How much longer a payment takes for each of its two ends that is on a slow machine, as one in eight is.

	now, free protocol.Instant
	dice      *rand.Rand
	gates     []*Gate[*errand]
	errands   []*errand
}

type errand struct {
	Place[*errand]
	gate           *Gate[*errand]
	tally          *tally
	hops, slowEnds int
	ordered, due   protocol.Instant
	shed           bool
}

const countryWallets, countryLanes = 40, 38

func walletDemand(i int) float64 {
	return 20 * math.Pow(10, math.Pow(float64(i)/(countryWallets-1), 1.3))
}

func newCountry(typical time.Duration, capacity float64) *country {
	c := &country{typical: typical, capacity: capacity, demand: 1, now: 1e15, dice: rand.New(rand.NewPCG(1, 2))}
	for range countryWallets {
		c.gates = append(c.gates, New[*errand]())
	}
	return c
}

// offer returns a tally that goes on changing until its orders have ended.
func (c *country) offer(d time.Duration) *tally {
	t, usual := new(tally), 0.0
	for i := range c.gates {
		usual += walletDemand(i)
	}
	for end := c.now.Add(d); c.now < end; c.now = c.now.Add(townTick) {
		c.errands = slices.DeleteFunc(c.errands, c.finish)
		for i, g := range c.gates {
			g.Step(2 * OverStrain) // Processes share the machines, and wait for a core now and then.
			for wait := c.dice.ExpFloat64(); wait < c.demand*walletDemand(i)*townTick.Seconds(); wait += c.dice.ExpFloat64() {
				c.order(i, t)
			}
			g.EndRound(c.now)
			for p := range g.Excess() {
				p.tally.refused, p.shed = p.tally.refused+1, true
				g.Close(c.now, &p.Place)
			}
			for range g.Stuck(c.now) {
			}
			for p, ok := g.Next(c.now); ok; p, ok = g.Next(c.now) {
				beats := Beats(p.hops, protocol.LongestLedgerBeat, protocol.LongestBeat)
				g.Expect(&p.Place, 0, beats)
				g.Saved(&p.Place)
				c.free = max(c.free, c.now).Add(time.Duration(float64(time.Second) / (c.capacity * usual)))
				own := c.typical + time.Duration(2*p.hops-9)*protocol.LongestLedgerBeat/4
				p.due = c.free.Add(time.Duration(float64(own) * (1 + c.slow*float64(p.slowEnds)) * math.Exp(0.2*c.dice.NormFloat64())))
			}
		}
	}
	return t
}

func (c *country) order(wallet int, t *tally) {
	g, lane := c.gates[wallet], int(math.Pow(countryLanes+1, c.dice.Float64()))
	sender, destination := strconv.Itoa(c.dice.IntN(10_000)), strconv.Itoa(lane)
	if t.ordered++; !g.Admit(sender, destination, false, 0) {
		t.refused++
		return
	}
	p := &errand{gate: g, tally: t, hops: 3 + lane%4, ordered: c.now}
	for _, end := range []int{wallet, wallet + lane} {
		if end%8 == 5 {
			p.slowEnds++
		}
	}
	c.errands = append(c.errands, p)
	g.Open(&p.Place, p, sender, destination)
	g.Join(c.now, &p.Place)
}

// finish ends a payment whose time has come, and reports whether it has ended.
func (c *country) finish(p *errand) bool {
	switch age := c.now.Sub(p.ordered); {
	case p.shed:
		return true
	case p.due != 0 && p.due <= c.now:
		if p.tally.paid++; age < time.Second {
			p.tally.prompt++
		}
		p.gate.Arrived(c.now, &p.Place)
	case p.due == 0 && age > 8*time.Second:
		p.tally.expired++
	default:
		return false
	}
	p.gate.Close(c.now, &p.Place)
	return true
}

func TestSlowMachinesInALargeNetworkHaveNoOrderRefused(t *testing.T) {
	c := newCountry(550*time.Millisecond, 1.3)
	c.slow = 1
	all := c.offer(12 * time.Second)
	c.demand = 0
	if c.offer(4 * time.Second); all.paid != all.ordered {
		t.Error(all)
	}
}

func TestASurgeInALargeNetworkIsPaidPromptly(t *testing.T) {
	const capacity, surge = 1.3, 3
	c := newCountry(450*time.Millisecond, capacity)
	c.offer(5 * time.Second)
	c.demand = surge
	c.offer(5 * time.Second)
	all := c.offer(4 * time.Second)
	c.demand = 0
	if c.offer(4 * time.Second); float64(all.prompt) < 2.0/3*capacity/surge*float64(all.ordered) {
		t.Error(all)
	}
}
