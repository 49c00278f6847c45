package market_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/market"
	"example.com/relay/internal/wallet/market/route"
	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/lab/testkit/firms"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

const ms = time.Millisecond

// A globe is the market of A's wallet. Everybody stands on one line, at a number of ms from its end, and lists the truth unless told otherwise.
// Payments go from A to B, straight or through the ledger H. The notaries are n0 to n7, and committees have four.
type globe struct {
	*market.Market
	t       *testing.T
	config  *config.Node
	out     node.Outbox
	now     protocol.Instant
	trust   protocol.Trust
	place   map[string]time.Duration
	commit  map[string]time.Duration
	missing map[string]string // The notary whose votes a ledger says that it misses.
	founded []string          // The members of each committee that it has asked for.
}

var notaries = strings.Fields("n0 n1 n2 n3 n4 n5 n6 n7")

func newGlobe(t *testing.T) *globe {
	g := &globe{t: t, now: wallettest.Clock, commit: map[string]time.Duration{"A": 10 * ms, "B": 40 * ms}, missing: map[string]string{}}
	g.place = map[string]time.Duration{"B": 50 * ms, "H": 20 * ms, "far": 150 * ms, "n3": 50 * ms, "n4": 50 * ms, "n5": 200 * ms, "n6": 200 * ms, "n7": 200 * ms}
	network, trust := &config.Directory{Format: config.Format}, &config.Trust{F: 1, Notaries: map[string]protocol.PublicKey{}}
	add := func(role config.Role, ledger string, names ...string) {
		for _, name := range names {
			network.Members = append(network.Members, config.Member{Name: name, Role: role, Key: wallettest.Key(name).Public(), Ledger: ledger})
		}
	}
	for _, id := range []string{"A", "B", "H"} {
		network.Ledgers = append(network.Ledgers, config.Ledger{ID: id, MessageMS: 200, CommitMS: 500})
		add(config.Replica, id, id+"/0")
		add(config.Wallet, id, id+"/wallet")
	}
	add(config.Connector, "", "near", "far", "AH", "HB", "HB2")
	add(config.Notary, "", notaries...)
	for _, name := range notaries {
		trust.Notaries[name] = wallettest.Key(name).Public()
	}
	if err := network.Index(); err != nil {
		t.Fatal(err)
	}
	file := config.File{Name: "A/wallet", Wallet: &config.WalletSettings{}, Trust: trust}
	g.config = &config.Node{File: file, Key: wallettest.Key(file.Name), Network: network}
	g.Market, g.trust = market.New(g.config, &g.out, g.now), trust.Keys()
	for _, name := range notaries {
		g.Step(g.Peer(name), &protocol.Charters{Willing: true})
	}
	g.offer("near", "A", "B", 100)
	g.survey()
	return g
}

func (g *globe) signed(by string, l protocol.Listing) *protocol.Listing {
	l.Signature = wallettest.Key(by).Sign(l.Statement())
	return &l
}

func (g *globe) offer(connector, from, to string, fee protocol.Amount) {
	g.Step(g.Peer(connector), g.signed(connector, protocol.Listing{Trust: g.trust, Pairs: []protocol.Pair{{From: from, To: to, Num: 1, Den: 1, Fee: fee}}}))
}

func (g *globe) roundTrip(a, b string) time.Duration {
	a, _, _ = strings.Cut(a, "/")
	b, _, _ = strings.Cut(b, "/")
	return 2 * (g.place[a] - g.place[b]).Abs()
}

// survey has every ledger and wallet list its delays, and answers the market's own echoes.
func (g *globe) survey() {
	for _, id := range []string{"A", "B", "H"} {
		l := protocol.Listing{Issued: g.now, Trust: g.trust, Commit: g.commit[id]}
		for _, peer := range append(strings.Fields("A/wallet B/wallet H/wallet near far AH HB HB2"), notaries...) {
			l.Delays = append(l.Delays, protocol.Delay{Peer: peer, RoundTrip: g.roundTrip(id, peer)})
			if g.missing[id] == peer {
				l.Delays[len(l.Delays)-1].Missing = 500
			}
		}
		wallet := g.Peer(id + "/wallet")
		g.Step(wallet, g.signed(wallet.Name, l))
		g.Step(wallet, &protocol.Hearsay{Lister: id + "/0", Listing: *g.signed(id+"/0", l)})
		g.ListedAtHome(id+"/0", &l)
	}
	for range 3 {
		g.pass(time.Second)
	}
}

func (g *globe) pass(d time.Duration) {
	g.now = g.now.Add(d)
	g.SetTime(g.now)
	g.Ready()
	effects := g.out.Take()
	for _, job := range effects.Jobs {
		_, _ = job()
	}
	for _, e := range slices.Clone(effects.Send) {
		switch m := e.Message.(type) {
		case *protocol.Echo:
			g.SetTime(g.now.Add(g.roundTrip("A", e.To)))
			g.Step(g.Peer(e.To), &protocol.Echo{Number: m.Number, Answer: true})
			g.SetTime(g.now)
		case *protocol.Found:
			if members := g.names(&m.Committee); !slices.Contains(g.founded, members) {
				g.founded = append(g.founded, members)
				g.charter(members)
			}
		}
	}
}

func (g *globe) names(c *protocol.Committee) string {
	return strings.Join(slices.DeleteFunc(slices.Clone(notaries), func(name string) bool {
		return !slices.Contains(c.Identities(), wallettest.Key(name).Public())
	}), " ")
}

func (g *globe) charter(members string) {
	c := protocol.Charter{Until: g.now.Add(24 * time.Hour)}
	for _, name := range strings.Fields(members) {
		c.Committee.Members = append(c.Committee.Members, firms.Members(wallettest.Key(name).Public())...)
	}
	slices.SortFunc(c.Committee.Members, protocol.Member.Compare)
	g.Charters()[c.Committee.ID()] = &c
	g.Record([]protocol.Charter{c})
}

func (g *globe) plan(mode protocol.Mode, urgency int, maxCost protocol.Amount) *market.Plan {
	o := &market.Order{Receiver: protocol.Address{Ledger: "B"}, Amount: 1e6, MaxCost: 1e6 + maxCost, MaxLock: time.Hour, Urgency: urgency}
	p := g.Search(o, mode, g.now, func(*market.Edge, protocol.Amount) bool { return true })
	if p == nil {
		g.t.Fatal("there is no plan")
	}
	return p
}

func by(p *market.Plan) (connectors string) {
	for _, e := range p.Edges {
		connectors += " " + e.Connector.Name
	}
	return connectors[1:]
}

// pay makes ten payments a second, which take longer than their estimates as excess says. It counts them by route or, in atomic mode, by committee.
func (g *globe) pay(d time.Duration, mode protocol.Mode, excess func(route string) time.Duration) map[string]int {
	used := map[string]int{}
	for range d / (100 * ms) {
		p := g.plan(mode, client.DefaultUrgency, 1e4)
		g.Chosen(p)
		g.Timed(p, market.HopByHop, "0", p.Delay.Locked[market.HopByHop]+p.Delay.Receipt+excess(by(p)))
		if mode == protocol.Atomic {
			used[g.names(&p.Charter.Committee)]++
		} else {
			used[by(p)]++
		}
		g.pass(100 * ms)
	}
	return used
}

func prompt(string) time.Duration { return 0 }

func TestAnEstimateIsTheCriticalPath(t *testing.T) {
	g := newGlobe(t)
	g.commit["H"], g.place["HB"] = 100*ms, 20*ms
	g.survey()
	g.offer("AH", "A", "H", 1)
	g.offer("HB", "H", "B", 1)
	g.charter("n0 n1 n3 n4")
	d := g.plan(protocol.Atomic, 0, 1e4).Delay
	// At once, H's escrow commits at 20+100, and HB's consent then travels 30. Votes reach H by way of A, in 50+20.
	want := [...]time.Duration{market.HopByHop: 200 * ms, market.SenderFirst: 160 * ms, market.AtOnce: 150 * ms}
	if d.Locked != want || d.Settled != 170*ms || d.Receipt != 60*ms || d.Quickest(market.AtOnce) != market.AtOnce {
		t.Errorf("the estimate is %+v", d)
	}
}

func TestUrgencyBuysSpeedWithinMaxCost(t *testing.T) {
	for _, mode := range []protocol.Mode{protocol.Atomic, protocol.Universal} {
		g := newGlobe(t)
		g.charter("n0 n1 n3 n4")
		g.offer("far", "A", "B", 0) // It saves 0.01%, and adds 200 ms each way.
		for _, c := range []struct {
			urgency int
			maxCost protocol.Amount
			want    string
		}{{100, 1e4, "near"}, {0, 1e4, "far"}, {2, 1e4, "far"}, {100, 99, "far"}} {
			if got := by(g.plan(mode, c.urgency, c.maxCost)); got != c.want {
				t.Errorf("%v, %+v: it goes by %s", mode, c, got)
			}
		}
	}
}

func TestOnlyALedgerSpeaksForItsDelays(t *testing.T) {
	g := newGlobe(t)
	g.offer("far", "A", "B", 0)
	lie := protocol.Listing{Trust: g.trust, Delays: []protocol.Delay{{Peer: "far"}, {Peer: "near", RoundTrip: time.Second}}}
	g.Step(g.Peer("B/wallet"), &protocol.Hearsay{Lister: "B/0", Listing: *g.signed("B/wallet", lie)})
	g.Step(g.Peer("B/wallet"), &protocol.Hearsay{Lister: "H/0", Listing: *g.signed("H/0", lie)})
	g.ListedAtHome("H/0", g.signed("H/0", lie))
	lie.Pairs = g.Peer("far").Listing().Pairs
	g.Step(g.Peer("far"), g.signed("far", lie))
	if got := by(g.plan(protocol.Universal, 100, 1e4)); got != "near" {
		t.Errorf("it goes by %s", got)
	}
}

func TestAConnectorThatIsSlowerThanItSeemsLosesItsPayments(t *testing.T) {
	// To the sender it is all one whether it is a little slow, or answers echoes from a machine beside the ledger.
	for name, late := range map[string]func(n int) time.Duration{
		"a little slow":          func(int) time.Duration { return 30 * ms },
		"further than its echo":  func(int) time.Duration { return 400 * ms },
		"prompt once in a while": func(n int) time.Duration { return time.Duration(min(n%8, 1)) * 200 * ms },
	} {
		g, n := newGlobe(t), 0
		g.place["far"] = 0
		g.survey()
		g.offer("far", "A", "B", 0)
		used := g.pay(20*time.Minute, protocol.Universal, func(route string) time.Duration {
			n++
			return map[string]time.Duration{"far": late(n)}[route]
		})
		if used["far"] == 0 || used["far"] > used["near"]/50 {
			t.Errorf("%s: the payments went %v", name, used)
		}
	}
}

func TestALedgerGainsLittleByUnderstating(t *testing.T) {
	g := newGlobe(t) // H lists no time for its commits, which take 300 ms.
	g.offer("AH", "A", "H", 1)
	g.offer("HB", "H", "B", 1)
	g.offer("HB2", "H", "B", 2)
	g.offer("far", "A", "H", 2)
	g.place["far"], g.place["HB"], g.place["HB2"] = 0, 20*ms, 20*ms
	g.survey()
	used := g.pay(20*time.Minute, protocol.Universal, func(route string) time.Duration {
		return time.Duration(strings.Count(route, " ")) * 600 * ms
	})
	if used["AH HB"] == 0 || used["near"] < 12_000*98/100 || used["far HB2"] > 0 {
		t.Errorf("the payments went %v", used)
	}
}

func TestAnHonestConnectorOutlivesASlowNeighbour(t *testing.T) {
	g := newGlobe(t)
	g.offer("near", "A", "H", 10)
	g.offer("AH", "A", "H", 1)
	g.offer("HB", "H", "B", 1)
	g.offer("HB2", "H", "B", 10)
	slow := func(route string) time.Duration {
		return map[bool]time.Duration{true: 200 * ms}[strings.HasSuffix(route, "HB")]
	}
	g.pay(15*time.Minute, protocol.Universal, slow)
	if used := g.pay(10*time.Minute, protocol.Universal, slow); used["AH HB2"] < 5700 {
		t.Errorf("the payments went %v", used)
	}
}

// "near" is the cheapest way to B and to H, and is prompt. B's wallet holds every payment to it for 400 ms, whoever brings it.
func TestAReceiverThatStallsCostsAConnectorNoPaymentsElsewhere(t *testing.T) {
	g := newGlobe(t)
	pairs := []protocol.Pair{{From: "A", To: "B", Num: 1, Den: 1, Fee: 100}, {From: "A", To: "H", Num: 1, Den: 1, Fee: 100}}
	g.Step(g.Peer("near"), g.signed("near", protocol.Listing{Trust: g.trust, Pairs: pairs}))
	g.offer("AH", "A", "H", 110)
	toH := func() string {
		o := &market.Order{Receiver: protocol.Address{Ledger: "H"}, Amount: 1e6, MaxCost: 2e6, MaxLock: time.Hour, Urgency: client.DefaultUrgency}
		return by(g.Search(o, protocol.Universal, g.now, func(*market.Edge, protocol.Amount) bool { return true }))
	}
	before := toH()
	g.pay(15*time.Second, protocol.Universal, func(string) time.Duration { return 400 * ms })
	if after := toH(); before != "near" || after != "near" {
		t.Errorf("payments to H went by %s, and now go by %s", before, after)
	}
}

// twoDestinations has near serve B and H, and a dearer connector each. It returns the best plan to either.
func twoDestinations(t *testing.T) (*globe, func(ledger string) *market.Plan) {
	g := newGlobe(t)
	pairs := []protocol.Pair{{From: "A", To: "B", Num: 1, Den: 1, Fee: 100}, {From: "A", To: "H", Num: 1, Den: 1, Fee: 100}}
	g.Step(g.Peer("near"), g.signed("near", protocol.Listing{Trust: g.trust, Pairs: pairs}))
	g.offer("AH", "A", "H", 110)
	g.offer("far", "A", "B", 110)
	g.place["far"] = 0
	g.survey()
	return g, func(ledger string) *market.Plan {
		o := &market.Order{Receiver: protocol.Address{Ledger: ledger}, Amount: 1e6, MaxCost: 2e6, MaxLock: time.Hour, Urgency: client.DefaultUrgency}
		return g.Search(o, protocol.Universal, g.now, func(*market.Edge, protocol.Amount) bool { return true })
	}
}

func TestPaymentsThatWereUnderWayDoNotClearAChargeUnlessTheyArePrompt(t *testing.T) {
	for _, c := range []struct {
		underWay int
		late     time.Duration
		want     string
	}{{1, 400 * ms, "far"}, {16, 400 * ms, "far"}, {16, 0, "near"}} {
		g, to := twoDestinations(t)
		finish := func(p *market.Plan, late time.Duration) {
			g.Timed(p, market.HopByHop, "0", p.Delay.Locked[market.HopByHop]+p.Delay.Receipt+late)
		}
		slow := to("B")
		for by(to("B")) == "near" {
			g.pass(100 * ms)
			finish(slow, 400*ms)
		}
		for range c.underWay {
			finish(slow, c.late)
		}
		for range 50 {
			g.pass(500 * ms)
			finish(to("H"), 0)
		}
		if got := by(to("B")); got != c.want {
			t.Errorf("after %d more that were %v late, and prompt ones to H, payments to B go by %s", c.underWay, c.late, got)
		}
	}
}

func TestAChargeSpreadsOnceAConnectorIsSlowToASecondLedger(t *testing.T) {
	g, to := twoDestinations(t)
	for _, step := range []struct {
		ledger string
		late   time.Duration
		want   string
	}{{"B", 400 * ms, "far near"}, {"H", 0, "far near"}, {"H", 400 * ms, "far AH"}} {
		for range 250 {
			p := to(step.ledger)
			g.pass(100 * ms)
			g.Timed(p, market.HopByHop, "0", p.Delay.Locked[market.HopByHop]+p.Delay.Receipt+map[string]time.Duration{"near": step.late}[by(p)])
		}
		if got := by(to("B")) + " " + by(to("H")); got != step.want {
			t.Errorf("after payments to %s that near made %v late, those to B and H go by %s", step.ledger, step.late, got)
		}
	}
}

func TestLoadAndStallsCountAgainstNobody(t *testing.T) {
	g := newGlobe(t)
	g.offer("far", "A", "B", 101)
	g.place["far"] = 0
	g.survey()
	g.pay(5*time.Second, protocol.Universal, func(string) time.Duration { return time.Second })
	if used := g.pay(time.Minute, protocol.Universal, prompt); used["far"] > 0 {
		t.Errorf("after a stall, the payments went %v", used)
	}
	g.offer("AH", "A", "H", 1)
	other := g.Search(&market.Order{Receiver: protocol.Address{Ledger: "H"}, Amount: 1, MaxCost: 10, MaxLock: time.Hour}, protocol.Universal, g.now, nil)
	used := g.pay(time.Minute, protocol.Universal, func(string) time.Duration {
		g.Timed(other, market.HopByHop, "0", other.Delay.Total(market.HopByHop)+300*ms)
		return 300 * ms
	})
	if used["far"] > 0 {
		t.Errorf("under load, the payments went %v", used)
	}
}

func TestALongerRouteIsNotChargedForItsShareOfTheLoad(t *testing.T) {
	for late, charged := range map[time.Duration]bool{450 * ms: false, 700 * ms: true} {
		g := newGlobe(t)
		g.offer("far", "A", "B", 101)
		g.place["far"] = 0
		g.survey()
		g.offer("AH", "A", "H", 1)
		short := g.Search(&market.Order{Receiver: protocol.Address{Ledger: "H"}, Amount: 1, MaxCost: 10, MaxLock: time.Hour}, protocol.Universal, g.now, nil)
		used := g.pay(time.Minute, protocol.Universal, func(route string) time.Duration {
			g.Timed(short, market.HopByHop, "0", short.Delay.Total(market.HopByHop)+300*ms)
			if route == "far" {
				return 300 * ms
			}
			return late
		})
		if used["far"] > 0 != charged {
			t.Errorf("when the cheapest route was %v late, and others 300ms, the payments went %v", late, used)
		}
	}
}

func TestANearerCommitteeIsFoundedOnce(t *testing.T) {
	g := newGlobe(t)
	g.charter("n0 n1 n5 n6")
	g.pay(300*ms, protocol.Atomic, prompt)
	if g.pass(time.Minute); len(g.founded) > 0 {
		t.Errorf("three payments founded %q", g.founded)
	}
	used := g.pay(time.Minute, protocol.Atomic, prompt)
	if len(g.founded) != 1 || strings.ContainsAny(g.founded[0], "567") || used[g.founded[0]] < 570 {
		t.Errorf("it founded %q, and used %v", g.founded, used)
	}
}

func TestNoCommitteeIsFoundedForLessThanLoadCosts(t *testing.T) {
	g := newGlobe(t)
	g.charter("n0 n1 n2 n3")
	load := func(string) time.Duration { return 400 * ms }
	g.pay(20*time.Second, protocol.Atomic, load)
	g.place["n3"] = 120 * ms
	g.survey()
	if g.pay(time.Minute, protocol.Atomic, load); len(g.founded) > 0 {
		t.Errorf("under load it founded %q", g.founded)
	}
	if g.pay(time.Minute, protocol.Atomic, prompt); len(g.founded) != 1 {
		t.Errorf("after the load it founded %q", g.founded)
	}
}

func TestCommitteesThatAreAsQuickDoNotSplitThePayments(t *testing.T) {
	g := newGlobe(t)
	g.charter("n0 n1 n2 n3")
	g.charter("n0 n1 n2 n4")
	if used := g.pay(10*time.Second, protocol.Atomic, prompt); len(used) != 1 {
		t.Errorf("it used %v", used)
	}
}

func TestEachNewCommitteeWaitsLongerForTheNext(t *testing.T) {
	g := newGlobe(t)
	for _, members := range []string{"n0 n1 n2 n3", "n0 n1 n2 n4", "n0 n1 n3 n4", "n1 n2 n3 n4", "n1 n2 n3 n5", "n1 n2 n3 n6"} {
		g.charter(members)
	}
	g.missing["B"] = "n1"
	g.survey()
	if g.pay(10*time.Second, protocol.Atomic, prompt); len(g.founded) > 0 {
		t.Errorf("just after the sixth it founded %q", g.founded)
	}
	if g.pay(10*time.Second, protocol.Atomic, prompt); len(g.founded) != 1 {
		t.Errorf("in the end it founded %q", g.founded)
	}
}

func TestOneMachineRoomNeedsOneCommitteeAndNoConsents(t *testing.T) {
	g := newGlobe(t)
	for name := range g.place {
		g.place[name] /= 100
	}
	clear(g.commit)
	g.pass(5 * time.Second)
	g.survey()
	g.charter("n0 n1 n5 n6")
	g.pay(time.Minute, protocol.Atomic, prompt)
	if how := g.plan(protocol.Atomic, 100, 1e4).Delay.Quickest(market.AtOnce); len(g.founded) > 0 || how != market.HopByHop {
		t.Errorf("it founded %q, and locks in way %d", g.founded, how)
	}
}

func TestPaymentsLeaveACommitteeThatLacksAVote(t *testing.T) {
	for name, c := range map[string]struct {
		fail   func(*globe)
		leaves bool
	}{
		"dead":                         {func(g *globe) { g.Unlink(g.Peer("n1")) }, true},
		"missed by a ledger":           {func(g *globe) { g.missing["B"] = "n1" }, true},
		"one of too many accused":      {func(g *globe) { g.missing["A"], g.missing["B"] = "n0", "n1" }, false},
		"accused from beyond the path": {func(g *globe) { g.missing["H"] = "n1" }, false},
	} {
		g := newGlobe(t)
		g.charter("n0 n1 n2 n3")
		c.fail(g)
		g.survey()
		used := g.pay(10*time.Second, protocol.Atomic, prompt)
		if left := used["n0 n2 n3 n4"] >= 85; left != c.leaves || len(g.founded) != map[bool]int{true: 1}[c.leaves] {
			t.Errorf("%s: it founded %q, and used %v", name, g.founded, used)
		}
	}
}

func TestAReplacementLeavesOutWhomOtherLedgersMiss(t *testing.T) {
	g := newGlobe(t)
	g.charter("n0 n1 n2 n3")
	g.missing["B"], g.missing["H"] = "n1", "n2"
	g.survey()
	if g.pay(10*time.Second, protocol.Atomic, prompt); len(g.founded) == 0 || strings.ContainsAny(g.founded[0], "12") {
		t.Errorf("it founded %q", g.founded)
	}
}

func TestALedgerCannotUseUpTheNotariesSeats(t *testing.T) {
	slow.Medium(t)
	g := newGlobe(t)
	g.charter("n0 n1 n2 n3")
	for round := range 256 {
		for i, name := range notaries { // B says that those beside it are now these, and now those.
			g.place[name] = time.Duration(round>>i&1) * time.Second
		}
		g.survey()
		g.pay(2*time.Second, protocol.Atomic, prompt)
	}
	for _, name := range notaries {
		if seats := strings.Count(strings.Join(g.founded, " "), name); len(g.founded) < 6 || seats > 6 {
			t.Errorf("%s was asked to sit on %d of %d committees", name, seats, len(g.founded))
		}
	}
}

func TestTwoAccountsCannotRaiseEverybodysQuote(t *testing.T) {
	g := newGlobe(t)
	g.offer("far", "A", "B", 0)
	o := &market.Order{Sender: "0", Receiver: protocol.Address{Ledger: "B"}, Amount: 10, MaxCost: 1000, MaxLock: time.Hour}
	cheapest := g.Search(o, protocol.Universal, g.now, nil)
	for i := range 5 {
		g.Unquote([]*market.Peer{g.Peer("far")}, fmt.Sprint("attacker", i%2))
		g.Timed(cheapest, market.HopByHop, fmt.Sprint(i), 0)
	}
	for range 100 {
		g.Unquote([]*market.Peer{g.Peer("far")}, "attacker0")
		g.Unquote([]*market.Peer{g.Peer("far")}, "attacker1")
	}
	if cost := g.Quotable(o, protocol.Universal, g.now, cheapest).Cost(); cost != 10 {
		t.Errorf("the quote is %d, though the cheapest connector serves everybody else", cost)
	}
	g.pass(2 * time.Minute)
	if cost := g.Quotable(o, protocol.Universal, g.now, cheapest).Cost(); cost != 110 {
		t.Errorf("the quote is %d, though the cheapest connector now serves nobody", cost)
	}
}

func hops(connector string, ledgers ...string) []protocol.Hop {
	return []protocol.Hop{{Ledger: ledgers[0], Payee: connector}, {Ledger: ledgers[1]}}
}

func (g *globe) avoids(connector, from, to string) bool {
	return g.Avoids(&market.Edge{Connector: g.Peer(connector), Pair: protocol.Pair{From: from, To: to}}, "bystander")
}

func TestALedgerCanFrameAConnectorOnlyOnItself(t *testing.T) {
	g := newGlobe(t)
	for i := range 10 {
		g.Blame(g.Peer("near"), fmt.Sprint(i), hops("near", "H", []string{"A", "B"}[i/5]))
		g.Blame(g.Peer("near"), fmt.Sprint(i), append(hops("near", "A", "H"), hops("near", "X", "Y")...))
	}
	if !g.avoids("near", "B", "H") || g.avoids("near", "A", "B") {
		t.Error("want it avoided where H has a say, and nowhere else")
	}
	g.Blame(g.Peer("near"), "0", hops("near", "X", "Y"))
	g.Blame(g.Peer("near"), "1", hops("near", "X", "Y"))
	if !g.avoids("near", "A", "B") {
		t.Error("it has offended where no one ledger could frame it, and is still used")
	}
}

func TestOneSendersWordSteersOthersOnlyWhileNothingGetsPast(t *testing.T) {
	g := newGlobe(t)
	e := &market.Edge{Connector: g.Peer("near"), Pair: protocol.Pair{From: "A", To: "B"}}
	blame := func() { g.Blame(e.Connector, "flood", hops("near", "A", "B")) }
	plan := g.plan(protocol.Universal, 100, 1e4)
	plan.Edges = []*market.Edge{e}
	if blame(); !g.Stalls(e, protocol.Universal) || g.Stalls(e, protocol.Atomic) {
		t.Error("want it avoided by payments that cannot be called off, and by no others")
	}
	for range 10 {
		g.Passed(plan)
		g.pass(500 * ms)
		if blame(); g.Stalls(e, protocol.Universal) {
			t.Fatal("it goes on forwarding, and one sender has had it avoided")
		}
	}
	g.pass(time.Second)
	blame()
	if g.pass(10 * time.Second); g.Stalls(e, protocol.Universal) {
		t.Error("it is avoided for good")
	}
}

func TestBadConnectorsAreRememberedAfterARestart(t *testing.T) {
	var disk []byte
	start := func(now protocol.Instant) *globe {
		g := newGlobe(t)
		g.place["far"] = 0
		g.survey()
		g.offer("far", "A", "B", 0)
		g.pass(now.Sub(g.now))
		g.Recall(disk, func(data []byte) error { disk = data; return nil })
		return g
	}
	g := start(wallettest.Clock.Add(time.Minute))
	g.pay(20*time.Second, protocol.Universal, func(route string) time.Duration { return map[string]time.Duration{"far": 100 * ms}[route] })
	for i := range 8 {
		g.pass(10 * time.Second)
		g.Blame(g.Peer("AH"), fmt.Sprint(i), hops("AH", "A", "H"))
	}
	g.pass(5 * time.Second)
	g = start(g.now)
	if !g.avoids("AH", "A", "H") || by(g.plan(protocol.Universal, 100, 1e4)) != "near" {
		t.Errorf("it has forgotten some of %s", disk)
	}
}

// One notary refuses its seat, and has every wallet reload as often as it may.
func TestNewEntriesDoNotKeepAWalletAskingTheSameNotaries(t *testing.T) {
	for _, trick := range []string{"none", "an entry", "a new key"} {
		g := newGlobe(t)
		faulty := g.config.Network.Identified(g.trust.Notaries[3]) // It is in the first four committees that are tried.
		found := false
		for second := 0; second < 60 && !found; second++ {
			if trick == "a new key" && second%10 == 0 {
				faulty.Firm = firms.Rekeyed(faulty.Firm, protocol.PublicKey{byte(second + 1)}, false)
			}
			if trick != "none" && second%10 == 0 {
				g.Reload(g.config)
			}
			g.now = g.now.Add(time.Second)
			g.SetTime(g.now)
			g.Found(route.Club{Notaries: 1<<len(notaries) - 1, F: 1})
			for _, e := range g.out.Take().Send {
				m, ok := e.Message.(*protocol.Found)
				found = found || ok && m.Committee.Place(faulty.Identity()) < 0
			}
		}
		if !found {
			t.Errorf("with %s every 10 s, it never asks for a committee without %s", trick, faulty.Name)
		}
	}
}
