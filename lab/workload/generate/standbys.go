package generate

// In these workloads every wallet and connector has a standby, and no site has what any firm cannot do without.

import (
	"fmt"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
	"example.com/relay/lab/workload"
)

const (
	siteCount    = 4
	siteDelayMS  = 10
	mostNotaries = 8
)

func siteName(i int) string { return fmt.Sprint("s", i%siteCount) }

// paired spreads a network over the sites, and has half of its payments be universal.
func paired(w *world, c corridors) {
	w.pair(c, 1)
	w.fund(usualHeadroom)
}

func (w *world) pair(c corridors, share float64) {
	trust, kept := w.Trust[everyone], min(len(w.Notaries), mostNotaries)
	w.Notaries, trust.Notaries = w.Notaries[:kept], trust.Notaries[:kept]
	w.Trust[everyone], w.Sites = trust, map[string]string{}
	w.place(siteName, siteName)
	for i := range w.Ledgers {
		l := &w.Ledgers[i]
		l.Standby, w.Sites[config.SecondOf(local.Wallet(l.ID))] = true, siteName(i+1)
		for r := 1; r < l.Replicas; r++ {
			w.Sites[local.Replica(l.ID, r)] = siteName(i + r)
		}
	}
	for i := range w.Connectors {
		firm := &w.Connectors[i]
		firm.Standby, firm.Site, w.Sites[config.SecondOf(firm.ID)] = true, siteName(i), siteName(i+1+i/siteCount%(siteCount-1))
	}
	w.traffic(c, share/2, kind{mode: client.Atomic})
	w.traffic(c, share/2, kind{mode: client.Universal})
}

func (s stage) keepSitesApart() {
	for a := range siteCount {
		for b := range a {
			s.event(0, forever, delay(siteDelayMS, "site:"+siteName(b)), "site:"+siteName(a))
		}
	}
}

// lostSite cuts off the site of the busiest wallet, and then freezes it, so that it closes no connection.
func lostSite(s stage) {
	const at = 20
	site := "site:" + s.Ledgers[s.busiestSenders()].Site
	s.keepSitesApart()
	s.event(at, forever, partition(), site)
	s.event(at, forever, pause(), site)
	s.OutMS = 2000
	after := at + 5/s.stretch
	s.paid("honest").from(at).until(after).atLeast("99")
	s.paid("honest").from(after).within(1000).atLeast("99")
}

// lostMachines has one machine fall silent for good, while another loses power. No ledger has a replica on both.
func lostMachines(s stage) {
	const at = 60
	for i := range s.Ledgers {
		s.Ledgers[i].Standby = true
	}
	for i := range s.Connectors {
		s.Connectors[i].Standby = true
	}
	s.Bounds.DownMS, s.SettleMS.Atomic = 15_000, 10_000
	machines := s.dealt(22)
	s.event(at, forever, partition(), machines[0]...)
	s.event(at, forever, pause(), machines[0]...)
	s.event(at, 5, kill("synced"), machines[3]...)
	s.paid("declined").never()
	s.paid("honest").from(at + 5/s.stretch).within(1000).atLeast("99")
}

const rollFrom = 100

func rollingWhole(s stage) {
	s.roll()
	s.Calm = &workload.Calm{FromMS: s.at(rollFrom / 4), ToMS: s.at(rollFrom), MaxTimes: 2}
}

func rolling(s stage) {
	s.event(10, forever, kill("kept"), each(s.allLedgers(), "2")...)
	s.roll()
}

func (s stage) allLedgers() (ids []string) {
	for _, l := range s.Ledgers {
		ids = append(ids, l.ID)
	}
	return ids
}

func (s stage) roll() {
	s.keepSitesApart()
	s.event(rollFrom, 450, workload.Event{Do: "roll"}, "*")
	s.paid("honest").atLeast("99.9")
}
