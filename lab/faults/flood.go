package faults

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"slices"
	"time"

	"example.com/relay/internal/admin"
	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/lab/flood"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

const (
	// floodThreads bounds what an attacker takes from the machine. A real one would have its own.
	floodThreads = 2
	// floodGrace is how long an attacker may take to end, and its node to be ready again.
	floodGrace = 30 * time.Second
	// spareAccounts is how many of its customers' accounts a wallet attacks from.
	spareAccounts = 256
)

// planFlood checks a flood, which has one attacker.
func (in *injector) planFlood(f *fault) (err error) {
	if f.ForMS == nil || len(f.Target) != 1 {
		return errors.New("a flood needs for_ms, and one target")
	}
	role := flood.Customer
	if _, customer := in.workload.Customer(f.Target[0]); !customer {
		if f.candidates, err = in.selectAll(f.Target, in.mightLead); err != nil {
			return err
		}
		role = in.nodes[f.candidates[0]].Role
	}
	if kinds := flood.Kinds(role, f.How); len(kinds) == 0 || len(kinds) < len(f.How) {
		return fmt.Errorf("the traffic of a %s is %v", role, flood.Kinds(role, nil))
	}
	return nil
}

// beginFlood starts the attacker. A member's takes the place of its node, since a key has one link with each peer.
func (in *injector) beginFlood(f *fault) error {
	f.record.Nodes = f.Target
	if f.candidates != nil {
		f.record.Nodes, _ = in.selectAll(f.Target, in.leadsNow)
	}
	attacker := f.record.Nodes[0]
	plan, err := in.floodPlan(f, attacker)
	if err != nil {
		return err
	}
	f.lasting, f.record.From = true, in.stage.Now()
	if s := in.nodes[attacker]; s != nil {
		_ = in.kill(f, s) // It cannot fail.
	}
	input, _ := json.Marshal(plan)
	ctx, stop := context.WithDeadline(context.Background(), plan.Until.Add(floodGrace))
	cmd, output := exec.CommandContext(ctx, in.network.Executable, "flood"), new(bytes.Buffer)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = bytes.NewReader(input), output, os.Stderr
	cmd.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", floodThreads), "GOGC=400")
	f.await = func() error {
		defer stop()
		var evidence map[string]int64
		if err := cmp.Or(cmd.Wait(), json.Unmarshal(output.Bytes(), &evidence)); err != nil {
			return fmt.Errorf("the attacker %s failed: %w", attacker, err)
		}
		evidence["cpu_ms"] = (cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()).Milliseconds()
		for what, n := range evidence {
			in.count(f.record.Event, what, n)
		}
		return nil
	}
	return cmd.Start()
}

// endFlood brings a member's node back. The event lasts until that is ready.
func (in *injector) endFlood(f *fault) error {
	f.lasting = false
	if err := f.await(); err != nil {
		return err
	}
	f.record.To = in.stage.Now()
	s := in.nodes[f.record.Nodes[0]]
	if s == nil {
		return nil
	}
	s.killed--
	if err := in.network.Start(s.Name); err != nil {
		return err
	}
	client, err := admin.ClientOf(in.network.Path(s.Name, local.ConfigFile))
	in.timing.Go(func() {
		ctx, stop := context.WithTimeout(in.ctx, floodGrace)
		defer stop()
		for err == nil && client.Ready(ctx) != nil && node.Sleep(ctx, 20*time.Millisecond) {
		}
		f.record.To = in.stage.Now()
	})
	return err
}

// floodPlan picks the victims: the committee in use, the two busiest ledgers and wallets, and two connectors.
func (in *injector) floodPlan(f *fault, attacker string) (*flood.Plan, error) {
	w := in.workload
	plan := &flood.Plan{Event: f.record.Event, Role: flood.Customer, How: f.How, Until: f.Over().After(in.stage.Zero).Time(), Committee: in.stage.Committee()}
	ends := map[string]int{}
	for i := range w.Rows {
		ends[w.Ledger(w.Rows[i].Sender).ID]++
		ends[w.Ledger(w.Rows[i].Receiver).ID]++
	}
	busiestEnds := slices.SortedFunc(maps.Keys(ends), func(a, b string) int { return cmp.Or(ends[b]-ends[a], cmp.Compare(a, b)) })
	if customer, ok := w.Customer(attacker); ok {
		return plan, in.equipCustomer(plan, w.Address(customer), busiestEnds)
	}

	s, busiest := in.nodes[attacker], in.stage.Busiest()
	plan.Role, plan.Config = s.Role, in.network.Path(attacker, local.ConfigFile)
	home := busiest[0]
	switch s.Role {
	case config.Wallet:
		home = s.Ledger
		plan.Home, plan.Accounts = home, in.spare(home, spareAccounts)
	case config.Connector:
		own := w.Network.Connectors[slices.IndexFunc(w.Network.Connectors, func(c local.ConnectorSpec) bool { return c.ID == attacker })]
		home = busiest[slices.IndexFunc(busiest, func(ledger string) bool { return own.Accounts[ledger] > 0 })]
		plan.Home, plan.Accounts = home, []string{attacker}
	}
	for _, key := range plan.Committee.Identities() {
		plan.Notaries = append(plan.Notaries, in.network.Directory.Identified(key).Name)
	}
	plan.Notaries = without(plan.Notaries, in.accomplices(f)...)
	for _, ledger := range busiestEnds {
		if wallet := local.Wallet(ledger); len(plan.Wallets) < 2 && !in.floods(wallet) {
			plan.Wallets = append(plan.Wallets, wallet)
		}
	}
	for _, other := range busiest {
		plan.Loop = [2]flood.Leg{in.cheapest(home, other), in.cheapest(other, home)}
		if plan.Loop[0].Den != 0 && plan.Loop[1].Den != 0 {
			plan.Ledgers, plan.Connectors = []string{home, other}, slices.Compact([]string{plan.Loop[0].Connector, plan.Loop[1].Connector})
			break
		}
	}
	if plan.Ledgers == nil || len(plan.Committee.Members) == 0 || plan.Home != "" && len(plan.Accounts) == 0 {
		return nil, errors.New("a flood needs a committee in use, an account that no payment uses, and honest connectors that trade both ways")
	}
	return plan, nil
}

// equipCustomer gives a customer its token, and accomplices: half on its own ledger, and the rest where most payments go.
func (in *injector) equipCustomer(plan *flood.Plan, self protocol.Address, busiestEnds []string) (err error) {
	for _, ledger := range busiestEnds[:min(len(busiestEnds), 6)] {
		for _, l := range []string{self.Ledger, ledger} {
			if spare := without(in.spare(l, 2), self.Account); len(spare) > 0 {
				plan.Receivers = append(plan.Receivers, l+":"+spare[0])
			}
		}
	}
	provider, err := in.network.Client(self.Ledger)
	if err != nil || len(plan.Receivers) == 0 {
		return cmp.Or(err, errors.New("a flood needs an account that no payment uses"))
	}
	plan.Accounts, plan.URL = []string{self.String()}, in.network.Directory.Member(local.Wallet(self.Ledger)).API
	plan.Token, err = provider.Token(in.ctx, self.String())
	return err
}

// spare returns some accounts of a ledger that no row uses.
func (in *injector) spare(ledger string, most int) (accounts []string) {
	first, _ := in.workload.Customer(ledger + ":0")
	used := map[workload.Customer]bool{}
	for i := range in.workload.Rows {
		for _, c := range []workload.Customer{in.workload.Rows[i].Sender, in.workload.Rows[i].Receiver} {
			if c.Ledger == first.Ledger {
				used[c] = true
			}
		}
	}
	for c := first; int(c.Number) < in.workload.Ledger(c).Customers && len(accounts) < most; c.Number++ {
		if !used[c] {
			accounts = append(accounts, c.Account())
		}
	}
	return accounts
}

// cheapest is the price that most payments between two ledgers pay, among the connectors that never flood.
func (in *injector) cheapest(from, to string) (best flood.Leg) {
	for _, c := range in.spec.Connectors {
		for _, p := range c.Pairs {
			dearer := best.Den != 0 && float64(p.Rate[0])/float64(p.Rate[1]) >= float64(best.Num)/float64(best.Den)
			if p.From == from && p.To == to && !dearer && !in.floods(c.ID) {
				best = flood.Leg{Connector: c.ID, Pair: protocol.Pair{From: from, To: to, Num: p.Rate[0], Den: p.Rate[1], Fee: p.Fee}}
			}
		}
	}
	if settings, err := in.network.Config(best.Connector); err == nil { // Its gap is in its price list, and so is public.
		d := in.network.Directory
		best.Gap = settings.Connector.Gap(d.Ledger(from), d.Ledger(to), d.Ledger(from).Bounds(), d.Ledger(to).Bounds())
	}
	return best
}

// accomplices are the nodes that flood when an event begins, its own included.
func (in *injector) accomplices(f *fault) (names []string) {
	for _, other := range in.faults {
		if other.Do != "flood" || other.AtMS > f.AtMS || other.Over() <= f.AtMS {
			continue
		}
		nodes := other.record.Nodes
		if nodes == nil { // It is about to begin.
			nodes, _ = in.selectAll(other.Target, in.leadsNow)
		}
		names = append(names, nodes...)
	}
	return names
}

func (in *injector) floods(name string) bool {
	return slices.ContainsFunc(in.faults, func(f *fault) bool { return f.Do == "flood" && f.Target[0] == name })
}
