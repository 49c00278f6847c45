package admission

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// A crowd is a model of one wallet among many on a full machine, with sparse lanes. Lateness makes work there, so a network with
// enough under way stays late by itself. The other wallets are taken to do as this one does.
type crowd struct {
	gate    *Gate[*trip]
	now     protocol.Instant
	dice    *rand.Rand
	trips   []*trip
	starved bool // Other programs have the CPU.
}

const (
	crowdLanes, crowdDemand = 60, 40
	crowdTick               = 10 * time.Millisecond
	// A prompt network has 16 of the wallet's payments under way. Each beyond crowdRoom slows them all.
	crowdPrompt, crowdRoom, crowdPenalty = 400 * time.Millisecond, 32, 300 * time.Millisecond
	crowdSteps                           = 1 << 20
)

func newCrowd() *crowd {
	return &crowd{gate: New[*trip](), now: 1e15, dice: rand.New(rand.NewPCG(1, 2))}
}

// took is how long payments would take at the present pace.
func (c *crowd) took() time.Duration {
	moving := 0
	for _, p := range c.trips {
		if p.begun {
			moving++
		}
	}
	took := crowdPrompt + time.Duration(max(moving-crowdRoom, 0))*crowdPenalty
	if c.starved {
		return max(took, 6*time.Second)
	}
	return min(took, 10*time.Second)
}

// offer returns a tally that goes on changing until its orders have ended.
func (c *crowd) offer(d time.Duration) *tally {
	t, g := new(tally), c.gate
	for end := c.now.Add(d); c.now < end; c.now = c.now.Add(crowdTick) {
		took := c.took()
		c.advance(took)
		g.Step(node.Strain(took / 200))
		if c.dice.Float64() < crowdDemand*crowdTick.Seconds() {
			c.order(t)
		}
		g.EndRound(c.now)
		for range g.Stuck(c.now) {
		}
		for p, ok := g.Next(c.now); ok; p, ok = g.Next(c.now) {
			g.Expect(&p.Place, 0, 0)
			g.Saved(&p.Place)
			p.begun = true
		}
	}
	return t
}

func (c *crowd) order(t *tally) {
	sender, lane := strconv.Itoa(c.dice.IntN(10_000)), strconv.Itoa(c.dice.IntN(crowdLanes))
	if t.ordered++; !c.gate.Admit(sender, lane, false, 0) {
		t.refused++
		return
	}
	p := &trip{tally: t, ordered: c.now, steps: crowdSteps}
	c.trips = append(c.trips, p)
	c.gate.Open(&p.Place, p, sender, lane)
	c.gate.Join(c.now, &p.Place)
}

func (c *crowd) advance(took time.Duration) {
	c.trips = slices.DeleteFunc(c.trips, func(p *trip) bool {
		if p.begun {
			p.steps -= int(crowdSteps * crowdTick / took)
		}
		switch age := c.now.Sub(p.ordered); {
		case p.steps <= 0:
			if p.tally.paid++; age < time.Second {
				p.tally.prompt++
			}
			c.gate.Arrived(c.now, &p.Place)
		case !p.begun && age > 2*time.Second:
			p.tally.expired++
		default:
			return false
		}
		c.gate.Close(c.now, &p.Place)
		return true
	})
}

func TestSparseLanesDoNotKeepAFullMachineLate(t *testing.T) {
	c := newCrowd()
	before := c.offer(10 * time.Second)
	c.offer(time.Second)
	c.starved = true
	c.offer(5 * time.Second)
	c.starved = false
	c.offer(15 * time.Second)
	after := c.offer(10 * time.Second)
	c.offer(time.Second)
	if before.prompt != before.ordered || after.prompt < after.ordered*9/10 {
		t.Errorf("before it was starved, %v; and from 15 s after, %v", before, after)
	}
}
