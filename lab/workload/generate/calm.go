package generate

// These are the workloads in which nobody fails or attacks.

import (
	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/workload"
)

// Meridian has four regions, each of one hub, three banks and five mobile wallets, and then four token ledgers.
const regions, ledgersOfARegion = 4, 9

func (w *world) meridianNetwork(mode client.Mode) corridors {
	w.addNotaries(10, 2)
	var links []link
	var weights []float64
	join := func(from, to ledger, weight float64) {
		links, weights = append(links, link{from, to}), append(weights, weight)
	}
	var hubs []ledger
	for region := range regions {
		money := func(i int) currency { return currencies[region+regions*(i%3)] }
		hub := w.addLedger(money(0), 10_000)
		for _, other := range hubs {
			join(hub, other, 6)
		}
		var banks []ledger
		for i, customers := range []int{30_000, 20_000, 10_000} {
			banks = append(banks, w.addLedger(money(i), customers))
			join(banks[i], hub, 3)
		}
		join(banks[0], banks[1], 1)
		for i, customers := range []int{80_000, 40_000, 25_000, 18_000, 12_000} {
			mobile := w.addLedger(money(i), customers)
			if join(mobile, banks[i%3], 1); i < 2 {
				join(mobile, banks[i+1], 1)
			}
		}
		hubs = append(hubs, hub)
	}
	for i, hub := range hubs {
		tokens := w.addLedger(token, 5_000)
		join(tokens, hub, 1)
		join(tokens, hubs[(i+regions-1)%regions], 1)
	}
	w.addConnectors(300, links, weights)
	return w.corridors(mode, usualMix)
}

// smallNetwork is Meridian at a third of its size, so that ten cores load each node about as 32 would load Meridian's.
func (w *world) smallNetwork(mode client.Mode) corridors {
	w.addNotaries(7, 2)
	var links []link
	var weights []float64
	join := func(from, to ledger, weight float64) {
		links, weights = append(links, link{from, to}), append(weights, weight)
	}
	var hubs []ledger
	for region := range 2 {
		money := func(i int) currency { return currencies[region+regions*(i%3)] }
		hub := w.addLedger(money(0), 10_000)
		for _, other := range hubs {
			join(hub, other, 6)
		}
		var banks []ledger
		for i, customers := range []int{30_000, 20_000} {
			banks = append(banks, w.addLedger(money(i), customers))
			join(banks[i], hub, 3)
		}
		for i, customers := range []int{80_000, 40_000, 25_000} {
			mobile := w.addLedger(money(i), customers)
			if join(mobile, banks[i%2], 1); i == 0 {
				join(mobile, banks[1], 1)
			}
		}
		hubs = append(hubs, hub)
	}
	tokens := w.addLedger(token, 5_000)
	join(tokens, hubs[0], 1)
	join(tokens, hubs[1], 1)
	w.addConnectors(94, links, weights)
	return w.corridors(mode, usualMix)
}

// everyday is Meridian's network and its peak hour, not yet funded.
func (w *world) everyday(mode client.Mode) corridors { return w.everydayOn(w.meridianNetwork(mode)) }

func (w *world) everydayOn(c corridors) corridors {
	mode := c.mode
	w.traffic(c, 1, kind{mode: mode})
	w.traffic(c, 0.005, kind{mode: mode, class: "declined", act: always(workload.Decline, 0)})
	w.paid("declined").never()
	return c
}

func (w *world) peakHour(c corridors) {
	w.everydayOn(c)
	w.fund(usualHeadroom)
	w.standardMarks("honest")
}

func meridian(w *world)       { w.peakHour(w.meridianNetwork(client.Atomic)) }
func universal(w *world)      { w.peakHour(w.meridianNetwork(client.Universal)) }
func small(w *world)          { w.peakHour(w.smallNetwork(client.Atomic)) }
func smallUniversal(w *world) { w.peakHour(w.smallNetwork(client.Universal)) }

func tiny(w *world) {
	notaries := w.addNotaries(5, 1)
	w.Trust["west"], w.Trust["east"] = local.TrustSpec{Notaries: notaries[:4], F: 1}, local.TrustSpec{Notaries: notaries[1:], F: 1}
	var line []ledger
	for _, c := range []currency{currencies[3], currencies[4], currencies[5], currencies[6], token} {
		line = append(line, w.addLedger(c, 200))
	}
	w.Ledgers[0].Trust, w.Ledgers[4].Trust = "west", "east" // They share only three notaries.
	w.addLine(line...)
	near, far := w.corridors(client.Atomic, usualMix), w.corridors(client.Universal, mix{5: 1})
	w.traffic(near, 0.6, kind{})
	w.traffic(near, 0.1, kind{mode: client.Universal})
	w.traffic(near, 0.05, kind{mode: client.Auto, class: "auto-near"})
	w.traffic(far, 0.1, kind{mode: client.Auto})
	w.traffic(far, 0.03, kind{class: "no-committee"})
	unwanted := func() (workload.Action, millis) { return pick(w.dice, []act{always(workload.Decline, 100), silence})() }
	for _, mode := range []client.Mode{client.Atomic, client.Universal} {
		w.traffic(near, 0.03, kind{mode: mode, class: "slow", act: w.sometime(workload.Accept, 500, 3_000)})
		w.traffic(near, 0.03, kind{mode: mode, class: "unwanted", act: unwanted, deadline: 3_000})
	}
	w.fund(usualHeadroom)
	w.paid("honest").atLeast("100")
	w.paid("honest").from(5).within(1000).atLeast("99")
	w.paid("slow").atLeast("100")
	w.ended("auto-near", workload.PaidAtomic).atLeast("100")
	w.ended("no-committee", workload.Refused).atLeast("100")
	w.paid("unwanted").never()
}

func (w *world) corridorNetwork() corridors {
	w.addNotaries(4, 1)
	var line []ledger
	for _, c := range currencies[3:6] {
		line = append(line, w.addLedger(c, 300_000))
	}
	w.addLine(line...)
	return w.corridors(client.Atomic, usualMix)
}

func corridor(w *world) {
	w.traffic(w.corridorNetwork(), 1, kind{})
	w.fund(usualHeadroom)
	w.standardMarks("honest")
}

// withSlowReceivers has prompt payments and slow ones, at shares of the rate.
func (w *world) withSlowReceivers(prompt, slow float64, least, most millis) {
	c := w.meridianNetwork(client.Atomic)
	w.traffic(c, prompt, kind{})
	w.traffic(c, slow, kind{class: "slow", act: w.sometime(workload.Accept, least, most), deadline: most + 10_000})
	w.fund(usualHeadroom)
	w.standardMarks("honest")
	w.standardMarks("slow")
}

func inflight(w *world) {
	wait := round[millis](min(53_000*3_600_000/(0.6*float64(w.Rate)), 450*float64(w.Seconds)))
	w.withSlowReceivers(0.4, 0.6, wait*3/4, wait*5/4)
}

func crowd(w *world) { w.withSlowReceivers(0.2, 0.8, 145_000, 155_000) }

func lone(w *world) {
	c, modes := w.meridianNetwork(client.Atomic), []client.Mode{client.Atomic, client.Universal}
	for start := millis(2_000); start < w.end(); start += max(1, millis(3_600_000/w.Rate)) {
		mode, cents := modes[len(w.payments)%2], w.cents()
		l := c.draw(w.dice)
		for len(w.route(l, w.amount(l.to, cents), mode).ledgers) != 4 {
			l = c.draw(w.dice)
		}
		w.pay(start, w.customer(l.from, 0.8, 0), w.customer(l.to, 0.9, 0), cents, kind{mode: mode, class: string(mode)})
	}
	w.fund(usualHeadroom)
	for _, mode := range modes {
		w.paid(string(mode)).atLeast("100")
	}
}

func storm(w *world) {
	c := w.everyday(client.Atomic)
	starts := make([]millis, 20_000)
	for i := range starts {
		starts[i] = between(w.dice, w.at(5), w.at(35)-1)
	}
	for _, start := range starts {
		l := c.draw(w.dice)
		sender, receiver := w.outsider(l.from, w.dice.below(10_000)), w.outsider(l.to, w.dice.below(10_000))
		w.pay(start, sender, receiver, 100, kind{class: "storm", act: silence, deadline: between(w.dice, w.at(40), w.at(40)+999) - start})
	}
	w.fund(usualHeadroom)
	w.standardMarks("honest")
	w.paid("honest").from(38).until(46).within(1000).every(1000).atLeast("99")
	w.ended("storm", workload.Refused).never()
}

func rush(w *world) {
	const staff = 200
	l := w.everyday(client.Atomic).links[0]
	w.fund(usualHeadroom)
	cents := w.thinnest(w.usualPath(l)) * 2 / 3 / staff // A corridor may hold about a third of a link.
	for i := range staff {
		w.pay(between(w.dice, w.at(10), w.at(10)+199), w.outsider(l.from, 0), w.outsider(l.to, i), cents,
			kind{class: "payroll", act: always(workload.Accept, 1000), deadline: 15_000, hostile: true})
	}
	w.paid("payroll").atLeast("99")
	w.paid("honest").atLeast("99.9")
	w.paid("honest").from(5).within(1000).atLeast("95")
}
