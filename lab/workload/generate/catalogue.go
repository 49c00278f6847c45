package generate

// A Recipe is a named workload. To add one, write its function and give it a line here, and a row in docs/workloads.md.
type Recipe struct {
	Name, About   string
	Rate, Seconds int64 // The defaults. Times in the recipe are those of a run of this length.

	build  func(*world) // Makes the network and the payments, or is nil for faults that are added to a calm workload.
	faults func(*world)
	load   func(*world, corridors) // In place of build: makes the payments, on the network of corridor or of meridian.
	copies int                     // If set, the workload is a ring of so many, which share its rate.

	shortest int64 // In any fewer seconds, one event would fall on the network before it had got over the last.
}

const peak = 2_000_000

// Recipes lists every named workload.
var Recipes = []Recipe{
	{Name: "tiny", Rate: 72_000, Seconds: 30, build: tiny, About: "Five ledgers in a line, with a little of every kind of payment."},
	{Name: "meridian", Rate: peak, Seconds: 300, build: meridian, About: "The peak hour of 40 ledgers and 300 connectors, in atomic mode."},
	{Name: "universal", Rate: peak, Seconds: 300, build: universal, About: "The same payments, in universal mode."},
	{Name: "small", Rate: peak, Seconds: 60, build: small, About: "Meridian at a third of its size, for a machine of about ten cores."},
	{Name: "small-universal", Rate: peak, Seconds: 60, build: smallUniversal, About: "The same payments, in universal mode."},
	{Name: "corridor", Rate: 40_000_000, Seconds: 60, build: corridor, About: "Three ledgers: what one wallet, ledger or connector can carry."},
	{Name: "accounts", Rate: 32_000_000, Seconds: 60, build: accounts, About: "The corridor, with ten million accounts opened on one ledger, and payers drawn from them all."},
	{Name: "lone", Rate: 14_400, Seconds: 40, build: lone, About: "Payments of four hops that never overlap, in each mode by turns."},
	{Name: "inflight", Rate: peak, Seconds: 360, build: inflight, About: "Slow receivers keep over 50,000 payments in flight."},
	{Name: "crowd", Rate: 15_000_000, Seconds: 190, build: crowd, About: "Slow receivers keep 500,000 payments in flight."},
	{Name: "storm", Rate: peak, Seconds: 50, build: storm, About: "The deadlines of 20,000 unanswered payments fall in one second."},
	{Name: "rush", Rate: peak, Seconds: 30, build: rush, About: "A payroll wants twice what its corridor can hold at once."},
	{Name: "ring-of-two", Rate: 400_000, Seconds: 300, build: meridian, copies: 2, About: "Two Meridians in a ring: 80 ledgers and 600 connectors."},
	{Name: "regional", Rate: 800_000, Seconds: 300, build: meridian, copies: 4, About: "Four Meridians in a ring: 160 ledgers and 1,200 connectors."},
	{Name: "national", Rate: 100_000_000, Seconds: 300, build: meridian, copies: 10, About: "Ten Meridians in a ring: 400 ledgers and 3,000 connectors."},

	{Name: "surge", Rate: peak, Seconds: 40, load: surge(2, "45"), About: "Twice the top rate for 20 s, with three reads of status for each order."},
	{Name: "surge-five", Rate: peak, Seconds: 40, load: surge(5, "18"), About: "The same at five times the top rate."},
	{Name: "overload", Rate: peak, Seconds: 85, load: overload, About: "Twice the top rate for a minute, and then half of it."},
	{Name: "surge-one", Rate: peak, Seconds: 40, load: surgeOfOne, About: "One customer orders twice the top rate, beside steady payments."},
	{Name: "starved", Rate: peak, Seconds: 50, load: starved(10), About: "At the top rate, the nodes lose three quarters of their cores for 25 s."},
	{Name: "starved-start", Rate: peak, Seconds: 40, load: starved(0), About: "The same, from the first payment on."},
	{Name: "freeze", Rate: peak, Seconds: 40, load: twoThirds, faults: faulty(3, freeze), About: "At two thirds of the top rate, a hub's leader is frozen, and then a notary."},
	{Name: "stalls", Rate: peak, Seconds: 41, load: fourFifths, faults: faulty(3, stalls), shortest: 41, About: "At four fifths of the top rate, all disks turn slow, all nodes stop for a second, and a hub's disks stop for two."},
	{Name: "laggards", Rate: peak, Seconds: 80, load: regionSurges, faults: faulty(3, laggards), shortest: 80, About: "At four fifths of the top rate, one machine after another turns slow, and then a region surges."},

	{Name: "lost-site", Rate: peak, Seconds: 60, load: paired, faults: faulty(4, lostSite), About: "Four sites, with standbys, of which one falls silent for good."},
	{Name: "lost-machines", Rate: peak, Seconds: 120, faults: faulty(4, lostMachines), About: "With standbys, one machine of 22 falls silent for good while another loses power."},
	{Name: "rolling", Rate: peak, Seconds: 600, load: paired, faults: faulty(4, rolling), About: "The same network lacks a replica of each ledger, and every other node is restarted in turn."},
	{Name: "rolling-whole", Rate: peak, Seconds: 600, load: paired, faults: faulty(4, rollingWhole), About: "The same restarts, with all nodes present."},

	{Name: "race", Rate: peak, Seconds: 120, build: race, About: "Half of all receivers sign around the deadline, and the notaries' clocks disagree."},
	{Name: "slow-ledger", Rate: peak, Seconds: 300, build: slowLedger, About: "Universal mode while commits slow to 3 s, and then to 10 s, beyond the bounds."},
	{Name: "chaos", Rate: peak, Seconds: 300, build: chaos, About: "Replicas, notaries and connectors fail and cheat, a few at a time."},
	{Name: "blackout", Rate: peak, Seconds: 200, build: blackout, About: "Every node loses power at once, twice, while half of all payments wait."},
	{Name: "years", Rate: 20_000_000, Seconds: 1800, load: years, About: "Fifteen horizons, with the archives moved away: nothing else may grow."},
	{Name: "soak", Rate: peak, Seconds: 1800, build: soak, About: "Half an hour, in which the busiest node of each kind is restarted six times."},

	{Name: "amnesia", Rate: peak, Seconds: 300, faults: faulty(3, amnesia), About: "Every kind of node comes back with an empty disk, and with an old one."},
	{Name: "treachery", Rate: peak, Seconds: 300, faults: faulty(4, treachery), About: "Universal mode, while connectors crash and cheat, and ledgers lose their leaders."},
	{Name: "cuts", Rate: peak, Seconds: 300, faults: faulty(3, cuts), About: "A ledger's leader is cut off from one kind of node at a time."},
	{Name: "tangle", Rate: peak, Seconds: 300, faults: faulty(3, tangle), About: "Cuts that no choice of leader gets round, and cuts in one direction."},
	{Name: "brink", Rate: peak, Seconds: 300, faults: faulty(10, brink), About: "Every receiver signs only just in good time, while things go wrong near it."},
	{Name: "outage", Rate: peak, Seconds: 180, faults: faulty(3, outage), About: "Power cuts and partitions of whole machines, as if there were 22."},
	{Name: "sites", Rate: peak, Seconds: 300, faults: faulty(3, sites), About: "Three sites with round trips of 80 ms, and a replica of each ledger at each."},

	{Name: "grief", Rate: peak, Seconds: 300, build: grief, About: "Three kinds of griefer in turn try to lock up the busiest corridors."},
	{Name: "fresh", Rate: peak, Seconds: 50, build: fresh, About: "A griefer with endless new accounts besieges four corridors, and a wallet stalls."},
	{Name: "fresh-wide", Rate: peak, Seconds: 50, build: freshWide, About: "The same on twelve corridors, with both brief and long deadlines."},
	{Name: "flood", Rate: peak, Seconds: 210, build: flood, shortest: shortestFlood, About: "A customer, a wallet, a connector and two notaries flood, by turns and then together."},
	{Name: "flood-seated", Rate: peak, Seconds: 210, build: floodSeated, shortest: shortestFlood, About: "The same, and wallets cannot leave the committee on which the attackers sit."},

	{Name: "world", Rate: peak, Seconds: 300, build: wholeWorld, About: "Meridian on four continents, with books that take 10 to 400 ms to commit."},
	{Name: "world-universal", Rate: peak, Seconds: 300, build: worldUniversal, About: "The same payments, in universal mode."},
	{Name: "world-dead", Rate: peak, Seconds: 300, build: worldDead, About: "As world, and two members of the committee die for good."},
	{Name: "world-lying", Rate: peak, Seconds: 300, build: worldLying, About: "As world, and two members lie, equivocate, censor or keep silent."},
	{Name: "world-seven", Rate: peak, Seconds: 300, build: worldSeven, About: "As world-lying, with only seven notaries, so that there is no other committee."},
	{Name: "world-random", Rate: peak, Seconds: 300, build: worldRandom, About: "Meridian on a globe of three to seven sites, with books of 1 to 500 ms, by the seed."},
	{Name: "world-books", Rate: peak, Seconds: 300, build: worldBooks, About: "One machine room, whose hubs take 300 ms to commit and whose other books take 20."},
}
