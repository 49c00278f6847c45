package generate

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"
	"strings"

	"example.com/relay/client"
	"example.com/relay/protocol"
)

const (
	fewestHops, mostHops = 3, 6
	maxCents             = 600_000
)

// A club is the names of some trusts that share a valid committee, in order and joined by spaces.
type club string

// anyClub is for universal payments, for which any connector will do.
const anyClub club = ""

func (c club) admits(trust string) bool {
	return c == anyClub || slices.Contains(strings.Fields(string(c)), trust)
}

// A lane is a link as one club's payments use it.
type lane struct {
	link
	offers  []offer // Those of the club's connectors, the best rate first.
	dearest price   // The worst rate and the highest fee of any connector.
	reverse *lane
}

// A route is the cheapest way to pay, over 3 to 6 ledgers.
type route struct {
	ledgers []ledger
	lanes   []*lane
	minHops int // The shortest way may be shorter.
}

// costs is the amount of each hop, if the dearest connector is used everywhere.
func (r *route) costs(amount protocol.Amount) (costs [mostHops]protocol.Amount) {
	costs[len(r.lanes)] = amount
	for i, l := range slices.Backward(r.lanes) {
		costs[i] = l.dearest.of(costs[i+1])
	}
	return costs
}

// A router finds routes in a network whose connectors have all been added. It shares no code with the wallets' own.
type router struct {
	*network
	lanes  map[laneKey]*lane
	tables map[tableKey]map[ledger]way
	routes map[routeKey]*route
}

type (
	laneKey struct {
		link
		club
	}
	tableKey struct {
		to     ledger
		amount protocol.Amount
		club
	}
	routeKey struct {
		link
		bits int
		mode client.Mode
	}
)

// A way is how one ledger best reaches another.
type way struct {
	cost    protocol.Amount
	path    []ledger
	minHops int
}

func newRouter(n *network) *router {
	return &router{n, map[laneKey]*lane{}, map[tableKey]map[ledger]way{}, map[routeKey]*route{}}
}

func (r *router) lane(l link, c club) *lane {
	if known := r.lanes[laneKey{l, c}]; known != nil {
		return known
	}
	made := &lane{link: l}
	for _, o := range r.offers[l] {
		made.dearest = price{o.num, o.den, max(o.fee, made.dearest.fee)}
		if c.admits(r.Connectors[o.connector].Trust) {
			made.offers = append(made.offers, o)
		}
	}
	r.lanes[laneKey{l, c}] = made
	made.reverse = r.lane(l.back(), c)
	return made
}

// clubs lists the largest that include the customers at both ends of a corridor.
func (r *router) clubs(corridor link) (clubs []club) {
	names := slices.Sorted(maps.Keys(r.Trust))
	var found []int // As sets of places in names. A subset is a smaller number, and so comes later.
	for set := 1<<len(names) - 1; set > 0; set-- {
		var members []string
		trusted, f, shared := map[string]int{}, 0, 0
		for i, name := range names {
			if set>>i&1 == 1 {
				members, f = append(members, name), max(f, r.Trust[name].F)
				for _, notary := range r.Trust[name].Notaries {
					trusted[notary]++
				}
			}
		}
		for _, by := range trusted {
			shared += by / len(members)
		}
		c := club(strings.Join(members, " "))
		if shared > 3*f && c.admits(r.Ledgers[corridor.from].Trust) && c.admits(r.Ledgers[corridor.to].Trust) &&
			!slices.ContainsFunc(found, func(larger int) bool { return set&larger == set }) {
			found, clubs = append(found, set), append(clubs, c)
		}
	}
	slices.Sort(clubs)
	return clubs
}

// table has the best way from every ledger to deliver an amount.
func (r *router) table(key tableKey) map[ledger]way {
	if known := r.tables[key]; known != nil {
		return known
	}
	ways := map[ledger]way{key.to: {key.amount, []ledger{key.to}, 1}}
	for queue := []ledger{key.to}; len(queue) > 0; queue = queue[1:] { // Spreads are positive, so it ends.
		here := ways[queue[0]]
		for _, from := range r.into[queue[0]] {
			improved := false
			for _, o := range r.lane(link{from, queue[0]}, key.club).offers {
				if old, known := ways[from]; !known || o.of(here.cost) < old.cost {
					ways[from], improved = way{o.of(here.cost), append([]ledger{from}, here.path...), cmp.Or(old.minHops, here.minHops+1)}, true
				}
			}
			if improved {
				queue = append(queue, from)
			}
		}
	}
	r.tables[key] = ways
	return ways
}

// route is the cheapest for an amount that is rounded down to a power of two. It is nil if there is none.
func (r *router) route(corridor link, amount protocol.Amount, mode client.Mode) *route {
	key := routeKey{corridor, bits.Len64(uint64(amount)), mode}
	found, known := r.routes[key]
	if known {
		return found
	}
	switch mode {
	case client.Universal:
		found = r.search(key, anyClub)
	case client.Atomic:
		found = r.search(key, r.clubs(corridor)...)
	default:
		found = r.route(corridor, amount, client.Universal)
		if atomic := r.route(corridor, amount, client.Atomic); atomic != nil {
			found = &route{atomic.ledgers, atomic.lanes, found.minHops}
		}
	}
	r.routes[key] = found
	return found
}

func (r *router) search(key routeKey, clubs ...club) *route {
	var best way
	var bestClub club
	minHops := len(r.Ledgers)
	for _, c := range clubs {
		w, reaches := r.table(tableKey{key.to, 1 << (key.bits - 1), c})[key.from]
		if !reaches {
			continue
		}
		minHops = min(minHops, w.minHops)
		if best.path == nil || cmp.Or(cmp.Compare(w.cost, best.cost), slices.Compare(w.path, best.path)) < 0 {
			best, bestClub = w, c
		}
	}
	if best.path == nil {
		return nil
	}
	found := &route{ledgers: best.path, minHops: minHops}
	for _, l := range linksOf(best.path) {
		found.lanes = append(found.lanes, r.lane(l, bestClub))
	}
	return found
}

// hops is the fewest on a corridor. It is 0 unless the shortest and the cheapest routes have 3 to 6, at every amount.
func (r *router) hops(corridor link, mode client.Mode) (hops int) {
	for amount := protocol.Amount(1); amount <= r.amount(corridor.to, maxCents); amount *= 2 {
		found := r.route(corridor, amount, mode)
		if found == nil || found.minHops < fewestHops || len(found.ledgers) > mostHops {
			return 0
		}
		hops = found.minHops
	}
	return hops
}

// usualPath is the route of an atomic payment of the median size.
func (r *router) usualPath(corridor link) []ledger {
	return r.route(corridor, r.amount(corridor.to, medianCents), client.Atomic).ledgers
}
