package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
)

const startTimeout = 3 * time.Minute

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
	freezesFlag(cmd)
	cmd.Flags().BoolVar(&options.OpenPayments, "open-payments", false, "a new network's wallets speak Open Payments too")
	s.consoleFlag(cmd)
	open := func(args []string) (*local.Network, error) {
		if len(args) == 0 {
			return s.network()
		}
		spec, err := local.ReadSpec(args[0])
		if err != nil {
			return nil, err
		}
		return s.establish(spec, options)
	}
	return s.command(cmd, func(args []string) error {
		n, err := open(args)
		if err != nil {
			return err
		}
		defer n.Close()
		if err := checkOptions(cmd, n, options); err != nil {
			return err
		}
		if len(only) > 0 {
			err = s.startSome(n, only)
		} else if err = s.startAll(n); err == nil {
			s.suggest(examples(n.Spec)...)
			err = s.serveConsole(n, nil)
		}
		return s.stay(n, err)
	})
}

// checkOptions refuses a flag that is only for a new network, unless the network is already as it asks.
func checkOptions(cmd *cobra.Command, n *local.Network, o local.Options) error {
	given := cmd.Flags().Changed
	for _, node := range n.Nodes() {
		if node.Role != config.Wallet || !given("auto-accept") && !given("open-payments") {
			continue
		}
		path := n.Path(node.Name, local.ConfigFile)
		c, err := config.ReadSettings(path)
		if err != nil {
			return err
		}
		if w := c.Wallet; w != nil && (given("auto-accept") && w.AutoAccept != o.AutoAccept || given("open-payments") && w.OpenPayments != o.OpenPayments) {
			return usageError{fmt.Errorf("--auto-accept and --open-payments set up a new network, and this one is set up otherwise: edit %s, and its other wallets' files", path)}
		}
	}
	return nil
}

// establish creates a network in the session's folder, unless that very network is already there.
func (s *session) establish(spec *local.Spec, options local.Options) (*local.Network, error) {
	if _, err := os.Stat(filepath.Join(s.net, local.DirectoryFile)); errors.Is(err, os.ErrNotExist) {
		return local.Create(s.net, spec, options)
	}
	n, err := local.Open(s.net)
	if err == nil && !reflect.DeepEqual(n.Spec, spec) {
		return nil, fmt.Errorf("%s holds another network: remove it, or choose another folder with --net", s.net)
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
		green.of("Ready."), len(n.Nodes()), brief(time.Since(began)), s.net)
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
	names = n.InOrder(slices.Compact(names))
	s.reportCrashes(n)
	if err := n.StartAll(names); err != nil {
		return err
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
		replicas += l.Copies()
	}
	return fmt.Sprintf("%s (%s), %s, %s and %s",
		count(len(spec.Ledgers), "ledger", "ledgers"), count(replicas, "replica", "replicas"),
		count(len(spec.Notaries), "notary", "notaries"), count(len(spec.Connectors), "connector", "connectors"),
		count(len(spec.Ledgers), "wallet", "wallets"))
}
