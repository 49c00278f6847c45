package generate

// These are the workloads in which customers or members attack the rest.

import (
	"cmp"
	"math"
	"slices"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/workload"
)

// A griefer tries to keep pressure times the thinnest link of its corridor locked, in a network that has scarceHeadroom.
const pressure, scarceHeadroom = 8, 2

func grief(w *world) {
	c := w.everyday(client.Atomic)
	w.traffic(c, 0.02, kind{class: "slow", act: w.sometime(workload.Accept, 5_000, 40_000), deadline: 60_000})
	w.fund(scarceHeadroom)
	for _, l := range c.links[:4] {
		w.lockUp(l, w.startsBetween(0.1, w.at(30), w.at(80)), 0, 2, kind{class: "griefer-few", deadline: 60_000})
		w.lockUp(l, w.startsBetween(0.15, w.at(120), w.at(170)), 100, 999, kind{class: "griefer-swarm", deadline: 60_000})
		w.lockUp(l, w.startsBetween(0.15, w.at(230), w.at(290)), 10, 29, kind{class: "griefer-mimic", deadline: 10_000})
	}
	w.paid("honest").from(10).within(1000).atLeast("98")
	w.paid("honest").every(10_000).atLeast("90")
	w.paid("slow").until(25).atLeast("95") // Refusing every long deadline is no defence.
	w.paid("slow").atLeast("80")
}

// lockUp sends payments that nobody answers, between the outsiders from first to last.
func (w *world) lockUp(l link, starts []millis, first, last int, k kind) {
	k.act, k.hostile = silence, true
	capital := float64(w.thinnest(w.usualPath(l)))
	atOnce := float64(len(starts)) * float64(k.deadline) / float64(max(k.deadline, slices.Max(starts)-slices.Min(starts)))
	for _, start := range starts {
		size := 4.65 * math.Pow(0.01, w.dice.fraction()) // A hundredfold, around a mean of 1: small ones mop up what large ones leave.
		cents := round[int](size * pressure * capital / atOnce)
		w.pay(start, w.outsider(l.from, between(w.dice, first, last)), w.outsider(l.to, between(w.dice, first, last)), cents, k)
	}
}

// shortestFlood leaves 7 s between floods. Notaries that have flooded need over 4 s to be ready again, and wallets that
// have left their committee must be back for the 2 s in which the audit looks for it.
const shortestFlood = 150

func flood(w *world) {
	c := w.meridianNetwork(client.Atomic)
	w.traffic(c, 0.5, kind{})
	w.traffic(c, 0.5, kind{mode: client.Universal})
	for _, start := range w.starts(0.02) {
		l := c.draw(w.dice)
		sender, receiver, cents := w.outsider(l.from, between(w.dice, 1, 400)), w.outsider(l.to, between(w.dice, 1, 400)), w.cents()
		w.pay(start, sender, receiver, cents, kind{class: "unanswered", act: silence, deadline: between[millis](w.dice, 2_000, 5_000)})
	}
	w.fund(usualHeadroom)

	// The customer shares its wallet with the most others. The wallet is the busiest ledger's, and so is the connector.
	home, hub := w.busiestSenders(), w.busiestLedgers()[0]
	for _, l := range []ledger{home, hub} {
		w.Ledgers[l].Balance = w.amount(l, 10_000_000)
	}
	firms := w.busiestConnectors()
	connector := firms[slices.IndexFunc(firms, func(name string) bool {
		return slices.ContainsFunc(w.Connectors, func(c local.ConnectorSpec) bool { return c.ID == name && c.Accounts[w.name(hub)] > 0 })
	})]
	turns := [][]string{{w.name(home) + ":" + w.outsider(home, 0).Account()}, {local.Wallet(w.name(hub))}, {connector}, {leadingNotary, secondNotary}}
	for i, attackers := range append(turns, slices.Concat(turns...)) {
		begin := float64(10 + 40*i)
		for _, attacker := range attackers {
			w.event(begin, 30, workload.Event{Do: "flood"}, attacker)
		}
		w.paid("honest").from(begin).until(begin + 30).bystanders().within(1000).atLeast("99")
		w.ended("unanswered", workload.Refunded).from(begin).until(begin + 30).bystanders().atLeast("90")
	}
	w.paid("honest").from(10).bystanders().within(1000).atLeast("99")
	w.RefundMS = 2_000
}

func floodSeated(w *world) {
	flood(w)
	w.trustOneCommittee()
}

// trustOneCommittee leaves everyone trusting only 3f+1 notaries, so that wallets cannot move away from those that attack.
func (w *world) trustOneCommittee() {
	trust := w.Trust[everyone]
	w.Trust[everyone] = local.TrustSpec{Notaries: trust.Notaries[:3*trust.F+1], F: trust.F}
}

func fresh(w *world)     { w.siege(4, 10_000) }
func freshWide(w *world) { w.siege(12, 15_000, 60_000) }

// siege has new accounts attack some of the busiest corridors, with each deadline, and a wallet that stalls.
func (w *world) siege(width int, deadlines ...millis) {
	c := w.meridianNetwork(client.Atomic)
	w.traffic(c, 1, kind{act: always(workload.Unasked, 0)})
	traffic := count(w, (*payment).corridor)
	besieged := traffic.ranked()
	besieged = besieged[:min(width, len(besieged))]
	for _, start := range w.starts(0.02) {
		l := c.draw(w.dice)
		w.pay(start, w.customer(l.from, 0.8, 0), w.outsider(l.to, w.dice.below(400)), w.cents(),
			kind{class: "slow", act: w.sometime(workload.Accept, 5_000, 20_000), deadline: 60_000})
	}
	w.fund(scarceHeadroom)

	hostile, sources := w.hostileWallet(besieged)
	w.event(20, forever, misbehave("stall"), local.Wallet(w.name(hostile)))
	for _, deadline := range deadlines {
		for _, l := range besieged {
			w.besiege(l, 1, kind{class: "griefer", deadline: deadline})
		}
	}
	for _, source := range sources {
		w.besiege(link{source, hostile}, 4, kind{class: "griefer-wallet", deadline: deadlines[0]})
	}
	for i := range w.payments {
		if p := &w.payments[i]; p.Receiver.Ledger == hostile && !p.hostile {
			p.Class = "betrayed"
		} else if p.Class == "honest" && slices.Contains(besieged, p.corridor()) {
			p.Class = "besieged"
		}
	}
	for _, class := range []string{"besieged", "honest"} {
		w.paid(class).from(20).atLeast("99")
		w.paid(class).from(20).within(1000).atLeast("95")
	}
	w.paid("slow").until(20).atLeast("95") // Keeping everything for prompt payments is no defence.
	w.note("The hostile wallet is %s's.", w.name(hostile))
}

// hostileWallet is the one whose payments from the four busiest corridors' senders cross most of those corridors' links.
// It also returns the senders' ledgers from which it can be reached.
func (w *world) hostileWallet(besieged []link) (hostile ledger, sources []ledger) {
	most := -1
	for wallet := range ledger(len(w.Ledgers)) {
		if slices.ContainsFunc(besieged, func(l link) bool { return l.from == wallet || l.to == wallet }) {
			continue
		}
		shared, reaching := 0, []ledger(nil)
		for _, l := range besieged[:min(4, len(besieged))] {
			if w.hops(link{l.from, wallet}, client.Atomic) == 0 {
				continue
			}
			reaching = append(reaching, l.from)
			for _, crossed := range linksOf(w.usualPath(link{l.from, wallet})) {
				if slices.Contains(linksOf(w.usualPath(l)), crossed) {
					shared++
				}
			}
		}
		if shared > most {
			most, hostile, sources = shared, wallet, reaching
		}
	}
	slices.SortFunc(sources, cmp.Compare)
	return hostile, slices.Compact(sources)
}

// besiege sends payments of some times the ordinary size, each between two new accounts, from 20 s on.
func (w *world) besiege(l link, size float64, k kind) {
	k.act, k.hostile = silence, true
	size *= max(1, 2_000_000/float64(w.Rate)) // A smaller machine gets fewer orders, for as much money.
	begin, meanCents := w.at(20), medianCents*math.Exp(0.5)
	for range round[int](float64(pressure*w.thinnest(w.usualPath(l))) / (size * meanCents) * float64(w.end()-begin) / float64(k.deadline)) {
		w.pay(between(w.dice, begin, w.end()-1), w.stranger(l.from), w.stranger(l.to), round[int](size*float64(w.cents())), k)
	}
}
