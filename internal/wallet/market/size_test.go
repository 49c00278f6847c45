package market_test

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
	"example.com/relay/internal/wallet/market"
	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/lab/testkit/firms"
	"example.com/relay/lab/workload"
	"example.com/relay/lab/workload/generate"
	"example.com/relay/protocol"
)

// A country is the market of one wallet of a whole workload, which has heard from every firm.
type country struct {
	globe
	spec   *local.Spec
	orders []market.Order
	listed int // How many listings of ledgers it has had.
}

func newCountry(b *testing.B, name string) *country {
	w, _, err := generate.Find(name).Make(generate.Options{Seed: 1, Rate: 20_000_000, Seconds: 20})
	if err != nil {
		b.Fatal(err)
	}
	c, home := &country{spec: w.Network, globe: globe{now: wallettest.Clock}}, w.Rows[0].Sender.Ledger
	for _, r := range w.Rows {
		if r.Sender.Ledger == home && r.Action != workload.Never {
			to := protocol.Address{Ledger: c.spec.Ledgers[r.Receiver.Ledger].ID, Account: r.Receiver.Account()}
			c.orders = append(c.orders, market.Order{Receiver: to, Amount: r.Amount, MaxCost: r.MaxCost, Urgency: client.DefaultUrgency})
		}
	}
	ours := c.spec.Ledgers[home]
	file := config.File{Name: local.Wallet(ours.ID), Wallet: &config.WalletSettings{}, Trust: c.trustOf(ours.Trust)}
	c.config = &config.Node{File: file, Key: wallettest.Key(file.Name), Network: c.directory(b)}
	c.Market = market.New(c.config, &c.out, c.now)
	c.Recall(nil, func([]byte) error { return nil })
	c.Open()
	c.meet(ours)
	return c
}

func (c *country) trustOf(name string) *config.Trust {
	trust := &config.Trust{F: c.spec.Trust[name].F, Notaries: map[string]protocol.PublicKey{}}
	for _, n := range c.spec.Trust[name].Notaries {
		trust.Notaries[n] = wallettest.Key(n).Public()
	}
	return trust
}

func (c *country) directory(b *testing.B) *config.Directory {
	network := &config.Directory{Format: config.Format}
	add := func(role config.Role, ledger, name string) {
		network.Members = append(network.Members, config.Member{Name: name, Role: role, Key: wallettest.Key(name).Public(), Ledger: ledger})
	}
	for _, l := range c.spec.Ledgers {
		network.Ledgers = append(network.Ledgers, config.Ledger{ID: l.ID, MessageMS: 200, CommitMS: 500})
		add(config.Replica, l.ID, l.ID+"/0")
		add(config.Wallet, l.ID, local.Wallet(l.ID))
	}
	for _, firm := range c.spec.Connectors {
		add(config.Connector, "", firm.ID)
	}
	for _, n := range c.spec.Notaries {
		add(config.Notary, "", n.ID)
	}
	if err := network.Index(); err != nil {
		b.Fatal(err)
	}
	return network
}

// meet has it hear of every firm, and of a committee for each ten notaries that it trusts.
func (c *country) meet(ours local.LedgerSpec) {
	trust := c.spec.Trust[ours.Trust]
	for some := range slices.Chunk(trust.Notaries, 10) {
		charter := protocol.Charter{Until: c.now.Add(24 * time.Hour)}
		for i, n := range some {
			if c.Step(c.Peer(n), &protocol.Charters{Willing: true}); i <= 3*trust.F {
				charter.Committee.Members = append(charter.Committee.Members, firms.Members(wallettest.Key(n).Public())...)
			}
		}
		slices.SortFunc(charter.Committee.Members, protocol.Member.Compare)
		c.Charters()[charter.Committee.ID()] = &charter
		c.Record([]protocol.Charter{charter})
	}
	hear := func(name, trust string, pairs []protocol.Pair) {
		l := c.signed(name, protocol.Listing{Issued: c.now, Trust: c.trustOf(trust).Keys(), Pairs: pairs, Delays: []protocol.Delay{{}}})
		c.Step(c.Peer(c.config.Name), &protocol.Hearsay{Lister: name, Listing: *l})
		c.Step(c.Peer(name), l)
	}
	for _, l := range c.spec.Ledgers {
		hear(local.Wallet(l.ID), l.Trust, nil)
		c.Step(c.relisting(0))
	}
	c.ListedAtHome(ours.ID+"/0", &protocol.Listing{Delays: []protocol.Delay{{}}})
	for _, firm := range c.spec.Connectors {
		var pairs []protocol.Pair
		for _, p := range firm.Pairs {
			pairs = append(pairs, protocol.Pair{From: p.From, To: p.To, Num: p.Rate[0], Den: p.Rate[1], Fee: p.Fee})
		}
		hear(firm.ID, firm.Trust, pairs)
	}
}

// relisting is the next ledger's, from its wallet.
func (c *country) relisting(commit time.Duration) (*market.Peer, any) {
	id := c.spec.Ledgers[c.listed%len(c.spec.Ledgers)].ID
	c.listed++
	l := c.signed(id+"/0", protocol.Listing{Issued: c.now, Commit: commit, Delays: []protocol.Delay{{}}})
	return c.WalletOf(id), &protocol.Hearsay{Lister: id + "/0", Listing: *l}
}

// BenchmarkAColdMarket times what a market does for a wallet that makes 70 payments a second, while each ledger lists a new
// delay every 100 s. Each payment finds the caches cold, as on a shared machine. Give it -benchtime 2000x: ns/op means nothing.
func BenchmarkAColdMarket(b *testing.B) {
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.DiscardHandler))
	const perSecond, relistEvery = 70, 100
	others := make([]byte, 48<<20)
	usable := func(e *market.Edge, out protocol.Amount) bool {
		return e.Connector.Reachable() && market.WithinLimits(e, out)
	}
	for _, name := range []string{"meridian", "national"} {
		b.Run(name, func(b *testing.B) {
			c, spent := newCountry(b, name), map[string]time.Duration{}
			timed := func(task string, do func()) {
				began := time.Now()
				do()
				spent[task] += time.Since(began)
			}
			for i := -perSecond; i < b.N; i++ {
				if i == 0 {
					clear(spent)
				}
				c.now = c.now.Add(time.Second / perSecond)
				c.SetTime(c.now)
				o, plan := &c.orders[(i+perSecond)%len(c.orders)], new(market.Plan)
				for j := 0; j < len(others); j += 64 {
					others[j]++
				}
				timed("search", func() { plan = c.Search(o, protocol.Atomic, c.now, usable) })
				if plan == nil || plan.Charter == nil {
					b.Fatalf("%+v has the plan %+v", o, plan)
				}
				timed("bargain", func() { c.Bargain(plan, o, c.now, usable) })
				timed("use", func() { c.Chosen(plan); c.Use(plan); c.Timed(plan, market.HopByHop, "0", 400*ms) })
				if i%(perSecond*relistEvery/len(c.spec.Ledgers)) == 0 {
					from, news := c.relisting(time.Duration(c.listed%7) * 10 * ms)
					timed("hearsay", func() { c.Step(from, news) })
				}
				timed("round", func() { c.Busy(); c.Ready() })
				c.out.Take()
			}
			for task, took := range spent {
				b.ReportMetric(float64(took.Microseconds())/float64(b.N), fmt.Sprint(task, "-µs"))
			}
		})
	}
}
