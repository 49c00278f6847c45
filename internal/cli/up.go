package cli

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/relay/internal/local"
)

const startTimeout = 3 * time.Minute

func initCommand() *cobra.Command {
	var s session
	var hosts []string
	var options local.Options
	cmd := &cobra.Command{
		Use: "init NETWORK.json", Short: "Write a network's keys and configurations, and start nothing",
		Long: `Write a network's keys and configurations, and start nothing.

To run it on several machines, give its nodes hosts, copy the folder to each
machine, and there run "relay up --only HOST". A selector is a node (L00/1,
L00/wallet, N03, C007), a ledger's replicas (L00/*), a site (site:a) or *.`,
		Example: "  relay init network.json --host '*=alpha,beta,gamma' --host N00=delta",
		GroupID: GroupNetwork, Args: cobra.ExactArgs(1),
	}
	cmd.Flags().StringArrayVar(&hosts, "host", nil,
		"`SELECTOR=HOST,...` deals the selected nodes out to the hosts in turn; later flags win")
	cmd.Flags().IntVar(&options.FirstPort, "first-port", 0, "count up from this `port`, instead of choosing ports that are free here")
	cmd.Flags().BoolVar(&options.AutoAccept, "auto-accept", true, "wallets take incoming payments without asking")
	cmd.Flags().BoolVar(&options.OpenPayments, "open-payments", false, "wallets speak Open Payments too")
	return s.command(cmd, func(args []string) error {
		spec, err := local.ReadSpec(args[0])
		if err != nil {
			return err
		}
		if options.Host, err = dealHosts(spec, hosts); err != nil {
			return err
		}
		n, err := local.Create(s.net, spec, options)
		if err != nil {
			return err
		}
		n.Close()
		s.say("Wrote %s to %s.\nTo start it: %s", census(spec), s.net, s.pasteable("up"))
		return nil
	})
}

// dealHosts deals in the order of Nodes, which keeps a ledger's replicas apart.
func dealHosts(spec *local.Spec, rules []string) (func(local.Node) string, error) {
	hostOf := map[string]string{}
	for _, rule := range rules {
		selector, list, _ := strings.Cut(rule, "=")
		hosts := strings.Split(list, ",")
		if slices.Contains(hosts, "") {
			return nil, fmt.Errorf("--host %s: write SELECTOR=HOST, such as site:a=alpha", rule)
		}
		names, err := spec.Select(selector)
		if err != nil {
			return nil, err
		}
		for i, name := range names {
			hostOf[name] = hosts[i%len(hosts)]
		}
	}
	// A node left on loopback could not be reached from the other machines.
	if missing := len(spec.Nodes()) - len(hostOf); len(rules) > 0 && missing > 0 {
		return nil, fmt.Errorf("%d nodes have no host: begin with --host '*=HOST'", missing)
	}
	return func(n local.Node) string { return hostOf[n.Name] }, nil
}

func upCommand() *cobra.Command {
	var s session
	var only []string
	var options local.Options
	cmd := &cobra.Command{
		Use: "up [NETWORK.json]", Short: "Run a network until Ctrl-C",
		Long: `Run a network until Ctrl-C, with a process for each node.

Its keys, logs and data stay in its folder, and the next "relay up" carries on from them.`,
		GroupID: GroupNetwork, Args: cobra.MaximumNArgs(1),
	}
	cmd.Flags().StringSliceVar(&only, "only", nil, "run only these `nodes`: L00/1, L00/*, site:a, C007/standby, or all those on a host")
	cmd.Flags().BoolVar(&options.AutoAccept, "auto-accept", true, "a new network's wallets take incoming payments without asking")
	cmd.Flags().BoolVar(&options.OpenPayments, "open-payments", false, "a new network's wallets speak Open Payments too")
	s.consoleFlag(cmd)
	return s.command(cmd, func(args []string) (err error) {
		var n *local.Network
		var spec *local.Spec
		if len(args) == 0 {
			n, err = s.network()
		} else if spec, err = local.ReadSpec(args[0]); err == nil {
			n, err = s.establish(spec, options)
		}
		if err != nil {
			return err
		}
		defer n.Close()
		if len(only) > 0 {
			err = s.startSome(n, only)
		} else if err = s.startAll(n); err == nil {
			s.suggest(examples(n.Spec)...)
			err = s.serveConsole(everyCredential(n), nil)
		}
		return s.stay(n, err)
	})
}

// establish creates a network in the session's folder, unless that very network is already there.
func (s *session) establish(spec *local.Spec, options local.Options) (n *local.Network, err error) {
	if _, absent := os.Stat(filepath.Join(s.net, local.DirectoryFile)); absent != nil {
		n, err = local.Create(s.net, spec, options)
	} else if n, err = local.Open(s.net); err == nil && !reflect.DeepEqual(n.Spec, spec) {
		err = fmt.Errorf("%s holds another network: remove it, or choose another folder with --net", s.net)
	}
	if err == nil {
		s.learn(n)
	}
	return n, err
}

func (s *session) startAll(n *local.Network) error {
	s.say("Starting %s.", census(n.Spec))
	began := time.Now()
	ctx, cancel := context.WithTimeout(s.ctx, startTimeout)
	defer cancel()
	if err := n.Up(ctx); err != nil {
		return err
	}
	s.say("%s %d processes are up, after %s. Their keys, logs and data are in %s.",
		green.of("Ready."), len(n.Spec.Nodes()), brief(time.Since(began)), s.net)
	return nil
}

// startSome does not wait for the network to be ready: the rest of it may come much later.
func (s *session) startSome(n *local.Network, selectors []string) error {
	var names []string
	for _, selector := range selectors {
		selected, err := n.Select(selector)
		if err != nil {
			return err
		}
		names = append(names, selected...)
	}
	slices.Sort(names)
	names = slices.Compact(names)
	s.reportCrashes(n)
	for _, name := range names {
		if err := n.Start(name); err != nil {
			return err
		}
	}
	s.say("Started %s. To see the whole network: %s", count(len(names), "process", "processes"), s.pasteable("status"))
	return nil
}

// reportCrashes restarts nothing, so that people can kill a node and see what that does.
func (s *session) reportCrashes(n *local.Network) {
	n.OnCrash(func(name string, err error) {
		s.say("%s %v\nTo start it again: %s", red.of("Down:"), err, s.pasteable("up", "--only", name))
	})
}

// stay keeps a network up until Ctrl-C, unless starting it failed.
func (s *session) stay(n *local.Network, err error) error {
	if err != nil && s.ctx.Err() == nil {
		return err
	}
	if err == nil {
		s.reportCrashes(n)
		s.say("Ctrl-C stops it.")
		<-s.ctx.Done()
	}
	n.Close()
	s.say("\nStopped. To carry on from here: %s", s.pasteable("up"))
	return nil
}

func census(spec *local.Spec) string {
	replicas := 0
	for _, l := range spec.Ledgers {
		replicas += l.Replicas
	}
	return fmt.Sprintf("%s (%s), %s, %s and %s",
		count(len(spec.Ledgers), "ledger", "ledgers"), count(replicas, "replica", "replicas"),
		count(len(spec.Notaries), "notary", "notaries"), count(len(spec.Connectors), "connector", "connectors"),
		count(len(spec.Ledgers), "wallet", "wallets"))
}

// examples are commands that work on any network: a small payment over its first pair, if it has one.
func examples(spec *local.Spec) [][]string {
	ledgers := map[string]local.LedgerSpec{}
	for _, l := range spec.Ledgers {
		ledgers[l.ID] = l
	}
	for _, connector := range spec.Connectors {
		for _, pair := range connector.Pairs {
			from, to := ledgers[pair.From], ledgers[pair.To]
			affordable, _ := (from.Balance / 1000).ScaleUp(pair.Rate[1], pair.Rate[0])
			if amount := int64(min(affordable, connector.Accounts[to.ID]/1000)); amount > 0 && from.Customers > 0 && to.Customers > 0 {
				round := int64(1)
				for round*10 <= amount {
					round *= 10
				}
				words := strings.Fields(currency{Asset: to.Asset, Scale: to.Scale}.format(round))
				pay := append([]string{"pay", from.ID + ":0", to.ID + ":0"}, words...)
				return [][]string{pay, {"balance", to.ID + ":0"}, {"history", from.ID + ":0"}, {"status"}}
			}
		}
	}
	return [][]string{{"status"}}
}

func (s *session) suggest(commands ...[]string) {
	s.say("\n%s\n", bold.of("Try it from another terminal:"))
	if here, err := os.Getwd(); err == nil {
		s.say("  cd %s", quote(here))
	}
	for _, args := range commands {
		s.say("  %s", s.pasteable(args...))
	}
	s.say("")
}
