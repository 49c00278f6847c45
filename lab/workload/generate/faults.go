package generate

// These workloads keep a calm one's network and payments, add faults, and replace its marks.

import (
	"slices"
	"strconv"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

// A stage is a calm workload, with the names of the nodes on which faults may fall.
type stage struct {
	*world
	ledgers, wallets, leaders []string // The busiest first.
	busiest                   []string // The cheapest connector of each link, the busiest first.
	connectors, notaries      []string // All of them.
}

// faulty makes a recipe that follows a calm one. That funds a second of traffic, and faults hold money for some times as long.
func faulty(times protocol.Amount, add func(stage)) func(*world) {
	return func(w *world) {
		s := stage{world: w}
		s.ledgers, s.busiest = w.busiestOnShortestRoutes()
		s.wallets, s.leaders = each(s.ledgers, "wallet"), each(s.ledgers, "leader")
		for _, c := range w.Connectors {
			s.connectors = append(s.connectors, c.ID)
			for l := range c.Accounts {
				c.Accounts[l] *= times
			}
		}
		for _, n := range w.Notaries {
			s.notaries = append(s.notaries, n.ID)
		}
		w.Marks.Marks = nil
		add(s)
	}
}

func (w *world) busiestOnShortestRoutes() (ledgers, connectors []string) {
	var traffic tally[link]
	for i := range w.payments {
		traffic.add(w.payments[i].corridor(), 1)
	}
	var ledgerLoad, connectorLoad tally[string]
	for _, c := range traffic.keys {
		paths := map[ledger][]ledger{c.from: {c.from}}
		for queue := []ledger{c.from}; len(queue) > 0; queue = queue[1:] {
			for _, next := range w.into[queue[0]] { // Every link goes both ways.
				if paths[next] == nil {
					paths[next], queue = append(slices.Clone(paths[queue[0]]), next), append(queue, next)
				}
			}
		}
		for _, l := range paths[c.to] {
			ledgerLoad.add(w.name(l), traffic.counts[c])
		}
		var crossed []string
		for _, l := range linksOf(paths[c.to]) {
			if name := w.Connectors[w.offers[l][0].connector].ID; !slices.Contains(crossed, name) {
				crossed = append(crossed, name)
				connectorLoad.add(name, traffic.counts[c])
			}
		}
	}
	return ledgerLoad.ranked(), connectorLoad.ranked()
}

// universalEvery makes one payment in so many universal.
func (s stage) universalEvery(n int) {
	for i := 0; i < len(s.payments); i += n {
		s.payments[i].Mode = client.Universal
	}
}

// dealt deals every node but the notaries out to some machines, in turn.
func (s stage) dealt(machines int) [][]string {
	var replicas []string
	for _, n := range s.Nodes() {
		if n.Role == config.Replica {
			replicas = append(replicas, n.Name)
		}
	}
	return deal(slices.Concat(replicas, s.wallets, s.connectors), machines)
}

func deal(names []string, count int) [][]string {
	hands := make([][]string, count)
	for i, name := range names {
		hands[i%count] = append(hands[i%count], name)
	}
	return hands
}

// In amnesia every notary loses its disk, f at a time, so that the committee cannot escape.
// Some of the losses follow the power cut, while the network is barely back.
func amnesia(s stage) {
	s.universalEvery(5)
	s.Bounds.DownMS, s.SettleMS.Atomic, s.SettleMS.Universal = 5_000, 10_000, 60_000
	empty, old, f := kill("empty"), killOld(s.at(25)), s.Trust[everyone].F
	s.event(15, 5, empty, leadingNotary)
	for i, loss := range []workload.Event{old, empty, old, empty, old} {
		s.event(float64(40+25*i), 5, loss, part(s.notaries, i*f, (i+1)*f)...)
	}
	s.event(25, 5, empty, part(s.busiest, 0, 4)...)
	s.event(50, 2, empty, part(s.wallets, 0, 2)...)
	s.event(75, 5, old, part(s.busiest, 0, 8)...)
	s.event(100, 2, old, part(s.wallets, 1, 5)...)
	s.event(125, 5, empty, part(s.leaders, 0, 4)...)
	s.event(150, 5, old, part(s.leaders, 0, 4)...)
	s.event(165, 5, old, leadingNotary)
	s.event(200, 5, kill("synced"), slices.Concat(each(s.ledgers, "*"), s.wallets, s.notaries, s.connectors)...)
	s.excuse()
	s.event(235, 2, empty, leadingNotary, s.busiest[0], s.wallets[0], s.leaders[0])
	s.paid("declined").never()
	s.paid("honest").until(190).atLeast("99.5")
	s.paid("honest").from(10).until(190).within(1000).atLeast("95")
	s.paid("honest").until(190).within(5_000).every(10_000).atLeast("95")
	s.paid("honest").from(220).atLeast("99.5") // 15 s after the power is back.
	s.paid("honest").from(250).within(1000).atLeast("99")
}

// In treachery one payment in ten is signed in its last second, when a connector has the least time to claim.
// No window is excused, so an honest connector that loses money fails the run.
func treachery(s stage) {
	s.universalEvery(1)
	for i := 0; i < len(s.payments); i += 10 {
		if p := &s.payments[i]; p.Class == "honest" {
			p.Class, p.Action, p.ActionMS = "last-moment", workload.AtDeadline, -millis(i/10%1000)
		}
	}
	s.Bounds.DownMS, s.SettleMS.Universal = 8_000, 70_000
	firms, leaders := func(from, to int) []string { return part(s.busiest, from, to) }, part(s.leaders, 0, 4)
	s.event(20, 8, kill("synced"), firms(0, 4)...)
	s.event(40, 10, kill("synced"), leaders...)
	s.event(60, 15, misbehave("stall"), firms(4, 5)...)
	s.event(80, 15, misbehave("withhold"), firms(5, 6)...)
	s.event(100, 15, misbehave("underpay", "tamper", "forge"), firms(6, 7)...)
	// The case that a gap is made for: a failover, a connector's downtime, and another failover.
	s.event(130, 5, pause(), leaders...)
	s.event(131, 8, kill("empty"), slices.Concat(firms(0, 4), firms(7, 11))...)
	s.event(139, 5, kill("synced"), leaders...)
	s.event(165, 8, pause(), firms(0, 2)...)
	s.event(185, 8, partition(), firms(2, 4)...)
	s.event(205, 20, misbehave("stall", "withhold", "underpay", "tamper", "forge"), firms(11, 14)...)
	s.event(210, 10, partition(), leaders[:2]...)
	s.event(215, 8, killOld(s.at(60)), firms(0, 4)...)
	s.event(240, 10, kill("synced"), s.leaders...)
	s.paid("declined").never()
	s.paid("honest").atLeast("98")
	s.paid("honest").from(10).within(1000).atLeast("92")
	s.paid("honest").within(5_000).every(10_000).atLeast("80")
	s.paid("honest").from(265).within(1000).atLeast("99")
	s.paid("last-moment").atLeast("95")
}

// partial is what the two workloads of partial cuts share. No window is excused.
func (s stage) partial() {
	s.universalEvery(3)
	s.paid("honest").atLeast("99.5")
	s.paid("honest").within(3_000).every(10_000).atLeast("95")
}

func cuts(s stage) {
	s.partial()
	last := len(s.ledgers) - 1
	s.event(15, 30, partition(s.notaries...), s.leaders[0])
	s.event(60, 30, partition(s.connectors...), s.leaders[1])
	s.event(105, 30, oneWay(), s.leaders[0])
	s.event(150, 30, partition(s.ledgers[0]+"/follower"), s.leaders[0])
	s.event(195, 30, partition(each(s.ledgers, "*")...), leadingNotary)
	s.event(240, 30, partition(s.leaders[last]), s.wallets[last])
}

func tangle(s stage) {
	s.partial()
	others := [][]string{s.notaries, s.connectors, s.wallets}
	for replica, peers := range others {
		s.event(10, 30, partition(peers...), each(s.ledgers, strconv.Itoa(replica))...)
	}
	s.event(50, 30, oneWay(slices.Concat(others...)...), s.leaders...)
	s.event(90, 30, oneWay(s.leaders...), slices.Concat(others...)...)
	s.event(105, 10, kill("kept"), each(s.ledgers[:2], "follower")...)
	s.event(130, 30, partition(leadingNotary, s.notaries[len(s.notaries)-1]), s.wallets...)
	s.event(170, 30, partition(part(s.busiest, 0, 3)...), s.wallets...)
	s.event(210, 30, partition(deal(s.notaries, 2)[1]...), s.notaries[0])
	s.event(250, 30, partition(s.notaries[2:4]...), s.notaries[:2]...)
}

// In brink no window is excused, so the audit's rule 6 asks that nearly every payment is paid.
func brink(s stage) {
	for i := range s.payments {
		p := &s.payments[i]
		p.Mode, p.DeadlineMS = []client.Mode{client.Atomic, client.Universal}[i%2], 10_000
		p.Action, p.ActionMS = workload.AtDeadline, -500-millis(i/2%100)
	}
	s.SettleMS.Atomic = 10_000
	for i, targets := range [][]string{s.leaders, {leadingNotary}} {
		begin := float64(20 + 60*i)
		s.event(begin, 6, kill("synced"), targets...)
		s.event(begin+20, 6, pause(), targets...)
		s.event(begin+40, 12, partition(), targets...)
	}
	s.event(140, 30, misbehave("silent", "lie", "equivocate", "censor"), leadingNotary)
	s.event(150, 30, delay(millis(s.Bounds.MessageMS)), s.wallets...)
	s.event(150, 30, skew(millis(s.Bounds.SkewMS)), s.notaries...)
	s.event(190, 3, kill("synced"), s.wallets...)
	s.event(200, 3, pause(), s.wallets...)
	s.event(210, 10, partition(s.leaders...), s.wallets...)
	// Signatures fall due the moment that each of these ends, at different points in TCP's backoff.
	s.event(230, 2.5, partition(), s.wallets...)
	s.event(255, 7.5, partition(), s.wallets...)
	s.event(285, 5, partition(), s.wallets...)
	s.paid("honest").atLeast("75")
}

func outage(s stage) {
	s.Bounds.DownMS, s.SettleMS.Atomic = 15_000, 10_000
	machines := s.dealt(22)
	s.event(20, 5, kill("synced"), machines[0]...)
	s.event(45, 5, kill("synced"), leadingNotary)
	s.event(70, 8, partition(), machines[1]...)
	s.event(95, 8, partition(), slices.Concat(s.dealt(3)[0], s.notaries[:2])...)
	s.event(121, 4, kill("synced"), slices.Concat(s.notaries, slices.Concat(machines...))...)
	s.Excused = append(s.Excused, [2]millis{s.at(119), s.at(132)})
	s.paid("declined").never()
	s.paid("honest").from(5).until(17).within(1000).atLeast("99")
	s.paid("honest").until(110).atLeast("80")
	s.paid("honest").from(160).within(1000).atLeast("99")
}

func sites(s stage) {
	s.Bounds.CommitMS = 100
	places := s.dealt(3)
	for i, notaries := range deal(s.notaries, 3) {
		places[i] = append(places[i], notaries...)
	}
	for i := range places {
		s.event(0, forever, delay(40, places[(i+2)%3]...), places[i]...)
	}
	s.paid("declined").never()
	s.paid("honest").atLeast("99.9")
}
