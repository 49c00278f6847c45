package generate

// In these workloads the rate is the network's top rate on the machine at hand, and what is offered is a multiple of it.

import (
	"encoding/json"
	"slices"

	"example.com/relay/client"
	"example.com/relay/lab/workload"
)

var loadable = map[string]func(*world) corridors{
	"corridor":  (*world).corridorNetwork,
	"meridian":  func(w *world) corridors { return w.meridianNetwork(client.Atomic) },
	"universal": func(w *world) corridors { return w.meridianNetwork(client.Universal) },

	"small":           func(w *world) corridors { return w.smallNetwork(client.Atomic) },
	"small-universal": func(w *world) corridors { return w.smallNetwork(client.Universal) },
}

const (
	surgeFrom, surgeTo = 10, 30
	calmShare          = 0.5
)

// surge takes the share of the surge's orders that must be paid within a second.
func surge(times float64, percent json.Number) func(*world, corridors) {
	return func(w *world, c corridors) {
		w.trafficAt(c, w.startsBetween(calmShare, 0, w.at(surgeFrom)), kind{mode: c.mode})
		w.trafficAt(c, w.startsBetween(times, w.at(surgeFrom), w.at(surgeTo)), kind{mode: c.mode, class: workload.Surging})
		w.trafficAt(c, w.startsBetween(calmShare, w.at(surgeTo), w.end()), kind{mode: c.mode})
		w.paid(workload.Surging).within(1000).atLeast(percent)
		w.surged()
	}
}

// overload asks for nothing while it lasts, but that no promise is broken.
func overload(w *world, c corridors) {
	const from, to, recovery = 5, 65, 10
	w.trafficAt(c, w.startsBetween(calmShare, 0, w.at(from)), kind{mode: c.mode})
	w.trafficAt(c, w.startsBetween(2, w.at(from), w.at(to)), kind{mode: c.mode, class: workload.Surging})
	w.trafficAt(c, w.startsBetween(calmShare, w.at(to), w.end()), kind{mode: c.mode})
	w.Surge = &workload.Surge{FromMS: w.at(from), ToMS: w.at(to)}
	w.fund(usualHeadroom)
	w.paid("honest").from(to + recovery).within(1000).every(1000).atLeast("99")
}

// starvedFor is how many seconds the nodes are left a quarter of their cores.
const starvedFor = 25

// starved offers the top rate until the cores come back, and then half of it. On an atomic network every other payment is universal.
// The time is not excused, since it is the network's own load that would make a claim late.
func starved(from float64) func(*world, corridors) {
	return func(w *world, c corridors) {
		const recovery = 10
		to := from + starvedFor
		for _, mode := range []client.Mode{c.mode, client.Universal} {
			w.trafficAt(c, w.startsBetween(0.5, 0, w.at(to)), kind{mode: mode})
			w.trafficAt(c, w.startsBetween(calmShare/2, w.at(to), w.end()), kind{mode: mode})
		}
		w.fund(usualHeadroom)
		w.event(from, starvedFor, workload.Event{Do: "starve"}, "*")
		w.paid("honest").from(from).until(to).atLeast("15")
		w.paid("honest").from(to + recovery).within(1000).every(1000).atLeast("99")
	}
}

// surgeOfOne has a customer of the busiest wallet pay along the busiest corridor. Its payments are small, since none comes back.
func surgeOfOne(w *world, c corridors) {
	w.traffic(c, calmShare, kind{mode: c.mode})
	l := c.links[0]
	for i := range w.payments {
		switch p := &w.payments[i]; {
		case p.StartMS < w.at(surgeFrom) || p.StartMS >= w.at(surgeTo):
		case p.Sender.Ledger == l.from:
			p.Class = "neighbour"
		case p.Receiver.Ledger == l.from:
			p.Class = "inward"
		}
	}
	for _, start := range w.startsBetween(2, w.at(surgeFrom), w.at(surgeTo)) {
		w.pay(start, w.outsider(l.from, 0), w.customer(l.to, 0.9, 101), 100, kind{mode: c.mode, class: workload.Surging})
	}
	for _, class := range []string{"inward", "neighbour"} {
		w.paid(class).atLeast("99")
		w.paid(class).within(1000).atLeast("95")
	}
	w.surged()
}

// surged funds a surge, and wants the network to be prompt again 3 s after it.
func (w *world) surged() {
	w.Surge = &workload.Surge{FromMS: w.at(surgeFrom), ToMS: w.at(surgeTo), ReadsMS: []millis{250, 500, 1000}}
	w.fund(usualHeadroom)
	w.paid("honest").from(surgeTo + 3).within(1000).every(1000).atLeast("99")
}

func twoThirds(w *world, c corridors) {
	w.traffic(c, 2.0/3, kind{mode: c.mode})
	w.fund(usualHeadroom)
}

func freeze(s stage) {
	for i, target := range []string{s.leaders[0], "notaries/leader"} {
		at := float64(10 + 15*i)
		s.event(at, 5, pause(), target)
		s.paid("honest").from(at).until(at + 5).within(1500).atLeast("99")
	}
	s.paid("honest").atLeast("99.9")
}

func fourFifths(w *world, c corridors) {
	w.traffic(c, 0.8, kind{mode: c.mode})
	w.fund(usualHeadroom)
}

// recovered wants 99% of some seconds' payments paid within a second. If another fault follows those seconds, the last of them
// is left out: a payment that is under way when that begins says nothing of the recovery from this one.
func (s stage) recovered(from, until float64, another bool) {
	if another {
		until -= 1 / s.stretch
	}
	s.paid("honest").from(from).until(until).within(1000).atLeast("99")
}

// stalls asks nothing of the time of a stall, or of the 3 s after it.
func stalls(s stage) {
	const first, every, recovery, last = 5, 12, 3, 2
	for i, stall := range []struct {
		workload.Event
		target  string
		seconds float64
	}{
		{workload.Event{Do: "slow_disk", MS: 300}, "*", 4}, {pause(), "*", 1}, {workload.Event{Do: "slow_disk", MS: 2000}, s.ledgers[0] + "/*", 1},
	} {
		at := float64(first + i*every)
		s.event(at, stall.seconds, stall.Event, stall.target)
		over := at + stall.seconds + stall.MS.Duration().Seconds()
		s.recovered(over+recovery, at+every, i < last)
	}
}

// Each of the laggards lasts for so many seconds, and must be cured in cureTime. The surge follows the last.
const (
	firstLaggard, laggardTime, cureTime = 6, 8, 3
	regionFrom, regionTo                = 66, 76
)

// regionSurges has the corridors within the first hub's region ordered two fifths of the top rate, beside four fifths everywhere.
func regionSurges(w *world, c corridors) {
	w.pair(c, 0.8)
	bank := func(l ledger) bool { return 0 < l && l < 4 } // In the small network the last is a mobile wallet.
	inRegion := func(l ledger) bool { return bank(l) || slices.ContainsFunc(w.into[l], bank) }
	within := func(l link) bool { return inRegion(l.from) && inRegion(l.to) }
	for i := range w.payments {
		if p := &w.payments[i]; p.StartMS >= w.at(regionFrom) && (inRegion(p.Sender.Ledger) || inRegion(p.Receiver.Ledger)) {
			p.Class = "neighbour"
		}
	}
	for _, start := range w.startsBetween(0.4, w.at(regionFrom), w.at(regionTo)) {
		l := c.draw(w.dice)
		for !within(l) {
			l = c.draw(w.dice)
		}
		w.pay(start, w.customer(l.from, 0.8, 0), w.customer(l.to, 0.9, 101), w.cents(), kind{class: workload.Surging})
	}
	w.fund(usualHeadroom)
}

func laggards(s stage) {
	const last = 6
	stutter := workload.Event{Do: "stutter", MS: 300}
	for i, l := range []struct {
		workload.Event
		target string
	}{
		{workload.Event{Do: "slow_disk", MS: 150}, s.leaders[0]}, {delay(100), s.leaders[1]}, {stutter, s.leaders[2]},
		{stutter, s.wallets[0]}, {skew(60_000), s.busiest[0]}, {stutter, leadingNotary}, {misbehave("stall"), s.busiest[1]},
	} {
		at := float64(firstLaggard + i*laggardTime)
		s.event(at, laggardTime, l.Event, l.target)
		s.recovered(at+cureTime, at+laggardTime, i < last)
	}
	s.paid("honest").atLeast("99")
	s.paid("honest").from(regionFrom).within(1000).atLeast("99")
	s.paid("neighbour").atLeast("85")
}
