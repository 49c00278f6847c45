package generate

import (
	"cmp"
	"math"
	"slices"

	"example.com/relay/client"
	"example.com/relay/lab/workload"
)

const medianCents = 4_000

// A mix is the percentage of payments by the fewest hops that they need.
type mix [mostHops + 1]float64

var usualMix = mix{3: 25, 4: 30, 5: 25, 6: 20}

// corridors are pairs of ledgers, the most popular first.
type corridors struct {
	mode   client.Mode // In which each has a route.
	links  []link
	totals []float64
}

func (c corridors) draw(d dice) link { return c.links[d.weighted(c.totals)] }

// corridors gives those of each length a Zipf popularity, by their customers and by chance.
func (w *world) corridors(mode client.Mode, shares mix) (c corridors) {
	c.mode = mode
	var byHops [len(shares)][]link
	weight := map[link]float64{}
	for a := range ledger(len(w.Ledgers)) {
		for b := a + 1; int(b) < len(w.Ledgers); b++ {
			l := link{a, b}
			if w.network.dice.fraction() >= 0.5 {
				l = l.back()
			}
			if hops := w.hops(link{a, b}, mode); shares[hops] > 0 && w.hops(link{b, a}, mode) > 0 {
				byHops[hops] = append(byHops[hops], l)
				weight[l] = float64(w.Ledgers[a].Customers*w.Ledgers[b].Customers) * w.network.dice.logNormal(0)
			}
		}
	}
	heavier := func(a, b link) int { return cmp.Compare(weight[b], weight[a]) }
	for hops, ranked := range byHops {
		slices.SortStableFunc(ranked, heavier)
		sum := 0.0
		for rank := range ranked {
			sum += 1 / float64(rank+1)
		}
		for rank, l := range ranked {
			weight[l] = shares[hops] * (1 / float64(rank+1)) / sum
		}
		c.links = append(c.links, ranked...)
	}
	assert(len(c.links) > 0, "no corridor has routes of 3 to 6 hops")
	slices.SortStableFunc(c.links, heavier)
	for _, l := range c.links {
		c.totals = append(c.totals, weight[l])
	}
	c.totals = runningTotals(c.totals)
	return c
}

// starts draws the times of a share of the rate, over the whole run.
func (w *world) starts(share float64) []millis { return w.startsBetween(share, 0, w.end()) }

func (w *world) end() millis { return millis(w.Seconds * 1000) }

func (w *world) startsBetween(share float64, first, end millis) []millis {
	starts := make([]millis, int(math.Ceil(share*float64(w.Rate)*float64(end-first)/3_600_000)))
	for i := range starts {
		starts[i] = between(w.dice, first, end-1)
	}
	return starts
}

// account scatters ranks over a ledger's customers.
func (w *world) account(l ledger, rank int) workload.Customer {
	return workload.Customer{Ledger: l, Number: int32((rank*1_000_003 + 7) % w.Ledgers[l].Customers)}
}

// customer draws from the ordinary nine tenths of a ledger's customers, with a Zipf skew.
func (w *world) customer(l ledger, skew float64, shift int) workload.Customer {
	count, power := w.Ledgers[l].Customers*9/10, 1-skew
	rank := int(math.Pow(1+w.dice.fraction()*(math.Pow(float64(count), power)-1), 1/power)) - 1
	return w.account(l, (rank+shift)%count)
}

// outsider is one of the remaining tenth, which ordinary traffic never touches.
func (w *world) outsider(l ledger, number int) workload.Customer {
	count := w.Ledgers[l].Customers
	return w.account(l, count-1-number%(count/10))
}

// stranger is a new account.
func (w *world) stranger(l ledger) workload.Customer {
	w.Ledgers[l].Customers++
	return workload.Customer{Ledger: l, Number: int32(w.Ledgers[l].Customers - 1)}
}

func (w *world) cents() int {
	return min(maxCents/3, max(100, round[int](w.dice.logNormal(math.Log(medianCents)))))
}

// A kind is what some payments have in common. Left out, they are honest and atomic, accepted at once, and due in 10 s.
type kind struct {
	class    string
	mode     client.Mode
	deadline millis
	act      act
	hostile  bool
}

// An act draws what a receiver does.
type act func() (workload.Action, millis)

func always(action workload.Action, ms millis) act {
	return func() (workload.Action, millis) { return action, ms }
}

func (w *world) sometime(action workload.Action, first, last millis) act {
	return func() (workload.Action, millis) { return action, between(w.dice, first, last) }
}

var silence = always(workload.Never, 0)

func (w *world) pay(start millis, sender, receiver workload.Customer, cents int, k kind) {
	p := payment{hostile: k.hostile, Row: workload.Row{
		StartMS: start, Sender: sender, Receiver: receiver, Amount: w.amount(receiver.Ledger, min(cents, maxCents)),
		Mode: cmp.Or(k.mode, client.Atomic), DeadlineMS: cmp.Or(k.deadline, 10_000), Action: workload.Accept, Class: cmp.Or(k.class, "honest"),
	}}
	if k.act != nil {
		p.Action, p.ActionMS = k.act()
	}
	p.route = w.route(p.corridor(), p.Amount, p.Mode)
	priced := p.route
	if priced == nil {
		priced = w.route(p.corridor(), p.Amount, client.Universal)
	} else {
		p.MinHops = priced.minHops
	}
	assert(fewestHops <= priced.minHops && len(priced.ledgers) <= mostHops, "the route %v is too short or too long", priced.ledgers)
	p.MaxCost = priced.costs(p.Amount)[0]*101/100 + 1
	w.payments = append(w.payments, p)
}

// traffic adds ordinary payments, at a share of the rate: three small ones out for each large one back, so that value balances.
func (w *world) traffic(c corridors, share float64, k kind) { w.trafficAt(c, w.starts(share), k) }

func (w *world) trafficAt(c corridors, starts []millis, k kind) {
	w.payments = slices.Grow(w.payments, len(starts)+len(starts)/100)
	for _, start := range starts {
		l, cents := c.draw(w.dice), w.cents()
		if w.dice.fraction() < 0.25 {
			l, cents = l.back(), 3*cents
		}
		w.pay(start, w.customer(l.from, 0.8, 0), w.customer(l.to, 0.9, 101), cents, k)
	}
}
