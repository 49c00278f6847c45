package generate

// These are the workloads whose traffic is made for their faults. Those of faults.go add faults to any calm one.

import (
	"slices"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/workload"
)

const leadingNotary, secondNotary = "notaries/leader", "notaries/follower"

func race(w *world) {
	c := w.meridianNetwork(client.Atomic)
	w.traffic(c, 0.5, kind{deadline: 5_000})
	around := func(class string, share float64, first, last millis) {
		w.traffic(c, share, kind{class: class, act: w.sometime(workload.AtDeadline, first, last), deadline: 5_000})
	}
	around("in-time", 0.05, -1_000, -500)
	around("early", 0.1, -200, -101)
	around("edge", 0.25, -100, 100)
	around("late", 0.1, 101, 200)
	w.fund(usualHeadroom)
	for i, ms := range []millis{50, -50, 40, -40, 30, -30, 20, -20, 10, -10} {
		w.event(0, forever, skew(ms), w.Notaries[i].ID)
	}
	w.event(60, 60, delay(100), "N01", "N04", "N07")
	w.standardMarks("honest")
	w.paid("in-time").atLeast("99.9")
	w.paid("early").until(50).atLeast("90")
	w.paid("late").never()
}

func slowLedger(w *world) {
	c := w.meridianNetwork(client.Universal)
	w.Bounds.CommitMS, w.holdMS, w.SettleMS.Universal = 3_000, 15_000, 75_000
	w.traffic(c, 0.85, kind{mode: client.Universal, deadline: 30_000})
	w.traffic(c, 0.15, kind{mode: client.Universal, deadline: 30_000, class: "last-moment", act: w.sometime(workload.AtDeadline, -4_000, 0)})
	w.fund(usualHeadroom)
	busiest := w.busiestLedgers()
	slowed := []ledger{busiest[0], busiest[4], busiest[9]}
	for i := range w.payments {
		if p := &w.payments[i]; p.Class == "honest" && !slices.ContainsFunc(p.route.ledgers, func(l ledger) bool { return slices.Contains(slowed, l) }) {
			p.Class = "bystander"
		}
	}
	replicas := each(w.names(slowed), "*")
	for i, ms := range []millis{500, 1_500, 3_000, 3_000} {
		w.event(float64(20+40*i), 30, slowCommit(ms), replicas...)
	}
	w.event(230, 20, slowCommit(10_000), replicas[0])
	w.excuse()
	w.paid("honest").until(200).atLeast("99")
	w.paid("honest").from(280).within(1000).atLeast("99")
	w.paid("bystander").from(10).within(1000).atLeast("95")
}

func chaos(w *world) {
	w.everyday(client.Atomic)
	w.holdMS, w.SettleMS.Atomic, w.Bounds.DownMS = 3_000, 10_000, 15_000
	w.fund(usualHeadroom)
	ledgers, firms := w.names(w.busiestLedgers()), w.busiestConnectors()
	leaders := each(ledgers, "leader")
	w.event(20, 10, kill("kept"), leaders[0])
	w.event(35, 10, kill("synced"), leadingNotary)
	w.event(50, 15, kill("synced"), part(firms, 0, 3)...)
	w.event(70, 8, pause(), leaders[1])
	w.event(85, 10, kill("empty"), ledgers[2]+"/follower")
	w.event(100, 10, killOld(w.at(60)), leaders[3])
	w.event(115, 12, partition(), leaders[0])
	w.event(130, 10, oneWay(), leadingNotary)
	w.event(145, 20, misbehave("stall"), part(firms, 3, 4)...)
	w.event(150, 20, misbehave("underpay", "tamper", "forge", "withhold"), part(firms, 4, 5)...)
	w.event(175, 40, misbehave("equivocate", "censor"), leadingNotary)
	w.event(185, 30, misbehave("lie", "silent"), "N03")
	w.event(220, 10, kill("synced"), leaders[4:12]...)
	w.event(240, 5, kill("synced"), ledgers[20]+"/*")
	w.excuse()
	w.paid("honest").atLeast("99")
	w.paid("honest").from(10).within(1000).atLeast("90")
	w.paid("honest").within(5_000).every(10_000).atLeast("75")
	w.paid("honest").from(265).within(1000).atLeast("99")
}

func blackout(w *world) {
	c := w.meridianNetwork(client.Atomic)
	w.holdMS, w.SettleMS.Atomic, w.Bounds.DownMS = 5_000, 20_000, 20_000
	w.traffic(c, 0.5, kind{deadline: 15_000})
	w.traffic(c, 0.5, kind{class: "slow", act: w.sometime(workload.Accept, w.at(100), w.at(150)), deadline: w.at(150) + 60_000})
	w.fund(usualHeadroom)
	here := func(int) string { return "here" }
	w.place(here, here)
	for _, second := range []float64{130, 230} {
		w.event(second, 5, kill("synced"), "site:here")
		w.excuse()
	}
	w.paid("honest").atLeast("50")
}

func soak(w *world) {
	meridian(w)
	follower, connector, wallet := w.name(w.busiestLedgers()[0])+"/follower", w.busiestConnectors()[0], local.Wallet(w.name(w.busiestSenders()))
	for first := 60.0; first < 1800; first += 325 {
		w.event(first, 5, kill("kept"), follower)
		w.event(first+25, 5, kill("kept"), leadingNotary)
		w.event(first+50, 0.2, kill("kept"), connector) // These two have no stand-in.
		w.event(first+75, 0.2, kill("kept"), wallet)
	}
}

// part is as much of names[from:to] as there is: a small network has no twelfth busiest connector.
func part(names []string, from, to int) []string {
	return slices.Clip(names[min(from, len(names)):min(to, len(names))])
}
