package generate

// These are the workloads whose nodes are far apart, or whose ledgers are slow to commit.

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"

	"example.com/relay/client"
	"example.com/relay/internal/local"
)

// A distance is the delay one way between two sites.
type distance struct {
	a, b string
	ms   millis
}

// A geography is the distances between sites, and what each ledger's book adds to a commit.
type geography struct {
	distances []distance
	commits   []millis
}

func (g geography) apart(a, b string) millis {
	for _, d := range g.distances {
		if d.a == a && d.b == b || d.a == b && d.b == a {
			return d.ms
		}
	}
	return 0
}

// place gives each ledger and notary a site, by its number. A connector sits with its first ledger.
func (w *world) place(ofLedger, ofNotary func(int) string) {
	sites := map[string]string{}
	for i := range w.Ledgers {
		w.Ledgers[i].Site = ofLedger(i)
		sites[w.Ledgers[i].ID] = w.Ledgers[i].Site
	}
	for i := range w.Notaries {
		w.Notaries[i].Site = ofNotary(i)
	}
	for i := range w.Connectors {
		w.Connectors[i].Site = sites[w.Connectors[i].Pairs[0].From]
	}
}

// spread imposes a geography on a network that has been placed, funds it, and returns its floors.
func (w *world) spread(g geography) floors {
	for _, d := range g.distances {
		w.event(0, forever, delay(d.ms, "site:"+d.b), "site:"+d.a)
	}
	w.Bounds.MessageMS = int(slices.MaxFunc(g.distances, func(x, y distance) int { return int(x.ms - y.ms) }).ms)
	books := map[millis][]string{}
	for l, ms := range g.commits {
		books[ms] = append(books[ms], w.Ledgers[l].ID)
	}
	for _, ms := range slices.Sorted(maps.Keys(books)) {
		w.event(0, forever, slowCommit(ms), each(books[ms], "*")...)
	}
	w.Bounds.CommitMS, w.holdMS = int(slices.Max(g.commits)), 3_000
	w.fund(usualHeadroom)
	w.paid("honest").atLeast("99.9")
	return w.floors(g)
}

// floors are percentiles of the time that distance and commits alone need, for the honest payments.
type floors struct{ p50, p99 millis }

// floors supposes that all hops lock at once, that the receiver hears of it, that its signature reaches
// the nearest 3f+1 notaries, whose votes go straight to every ledger, and that all hops settle at once.
func (w *world) floors(g geography) floors {
	members := 3*w.Trust[everyone].F + 1
	floorOf := map[*route]millis{}
	for _, r := range w.routesTaken().keys {
		first, last := w.Ledgers[r.ledgers[0]].Site, w.Ledgers[r.ledgers[len(r.ledgers)-1]].Site
		var lock, settle millis
		for _, l := range r.ledgers {
			site, votes := w.Ledgers[l].Site, []millis(nil)
			for _, n := range w.Notaries {
				votes = append(votes, g.apart(last, n.Site)+g.apart(n.Site, site))
			}
			slices.Sort(votes)
			lock, settle = max(lock, g.apart(first, site)+g.commits[l]+g.apart(site, last)), max(settle, votes[members-1]+g.commits[l])
		}
		floorOf[r] = lock + settle
	}
	var all []millis
	for i := range w.payments {
		if p := &w.payments[i]; p.Class == "honest" {
			all = append(all, floorOf[p.route])
		}
	}
	slices.Sort(all)
	f := floors{all[len(all)*50/100], all[len(all)*99/100]}
	w.note("Distance and commits alone need %d ms at the median, and %d ms at the 99th percentile.", f.p50, f.p99)
	return f
}

// nearFloors asks that the median and the slowest 1% be within a quarter of the floors, plus 50 ms for the work.
func (w *world) nearFloors(f floors) {
	near := func(floor millis, percent json.Number) {
		w.paid("honest").from(20).within(floor*5/4 + 50).atLeast(percent)
	}
	near(f.p50, "50")
	near(f.p99, "99")
}

// continents puts each region of Meridian on its own. The delays are near those of the public internet between cloud regions.
func (w *world) continents(mode client.Mode) floors {
	w.everyday(mode)
	names := [regions]string{"americas", "europe", "africa", "asia"}
	g := geography{distances: []distance{
		{"americas", "europe", 45}, {"americas", "africa", 110}, {"americas", "asia", 100},
		{"europe", "africa", 75}, {"europe", "asia", 60}, {"africa", "asia", 55},
	}}
	hubBanksAndMobiles, tokens := []millis{10, 40, 40, 40, 150, 150, 150, 150, 150}, []millis{400}
	g.commits = slices.Concat(slices.Repeat(hubBanksAndMobiles, regions), slices.Repeat(tokens, regions))
	w.place(func(l int) string {
		if l >= regions*ledgersOfARegion {
			return names[l%ledgersOfARegion]
		}
		return names[l/ledgersOfARegion]
	}, func(n int) string { return names[n%regions] })
	return w.spread(g)
}

func wholeWorld(w *world)     { w.nearFloors(w.continents(client.Atomic)) }
func worldUniversal(w *world) { w.continents(client.Universal) }

// The faulty notaries are two members of the committee in use. Of any two that were named, one would often be on none.

func worldDead(w *world) {
	f := w.continents(client.Atomic)
	w.event(10, forever, kill("kept"), leadingNotary, secondNotary)
	w.paid("honest").from(20).within(2 * f.p99).atLeast("99")
}

func worldLying(w *world) {
	f := w.continents(client.Atomic)
	w.event(10, forever, misbehave("lie", "equivocate", "censor", "silent"), leadingNotary, secondNotary)
	w.paid("honest").from(20).within(2 * f.p99).atLeast("99")
}

func worldSeven(w *world) {
	worldLying(w)
	w.trustOneCommittee()
	w.Notaries = slices.DeleteFunc(w.Notaries, func(n local.NotarySpec) bool { return !slices.Contains(w.Trust[everyone].Notaries, n.ID) })
}

func worldRandom(w *world) {
	w.everyday(client.Atomic)
	type site struct {
		name                string
		latitude, longitude float64
	}
	sites := make([]site, between(w.dice, 3, 7))
	for i := range sites {
		sites[i] = site{fmt.Sprint("s", i), 2*w.dice.fraction() - 1, 2 * math.Pi * w.dice.fraction()}
	}
	w.place(func(l int) string { // Most of a region's ledgers share a site, and every site has one.
		if l%5 == 4 && l/5 < len(sites) {
			return sites[l/5].name
		}
		return sites[l/ledgersOfARegion%regions%len(sites)].name
	}, func(int) string { return pick(w.dice, sites).name })
	var g geography
	for i, a := range sites {
		for _, b := range sites[i+1:] {
			cosine := math.Sin(a.latitude)*math.Sin(b.latitude) + math.Cos(a.latitude)*math.Cos(b.latitude)*math.Cos(a.longitude-b.longitude)
			g.distances = append(g.distances, distance{a.name, b.name, 5 + round[millis](140*math.Acos(cosine)/math.Pi)})
		}
	}
	for range w.Ledgers {
		g.commits = append(g.commits, pick(w.dice, []millis{1, 5, 20, 20, 60, 60, 200, 500}))
	}
	w.nearFloors(w.spread(g))
}

func worldBooks(w *world) {
	w.everyday(client.Atomic)
	room := func(int) string { return "room" }
	w.place(room, room)
	w.Notaries[len(w.Notaries)-1].Site = "annexe" // A geography needs a distance.
	g := geography{[]distance{{"room", "annexe", 1}}, slices.Repeat([]millis{20}, len(w.Ledgers))}
	for _, hub := range w.busiestLedgers()[:4] {
		g.commits[hub] = 300
	}
	w.nearFloors(w.spread(g))
}
