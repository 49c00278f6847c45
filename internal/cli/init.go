package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"example.com/relay/internal/local"
)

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
	// --open-admin lets one machine watch and reload the nodes on others; no gain was measured. It is off because the token
	// would cross the network in the clear. Turn it on only on a private network. No journal entry weighs it;
	// journal/operations.md covers the endpoint.
	cmd.Flags().BoolVar(&options.OpenAdmin, "open-admin", false, "let other machines reach the admin endpoints, which are plain HTTP")
	// config.WalletSettings says why this is off.
	cmd.Flags().BoolVar(&options.PlainHTTP, "plain-http", false, "give wallets on other hosts no certificates, since a proxy or a private network protects them")
	cmd.Flags().IntVar(&options.FirstPort, "first-port", 0, "count up from this `port`, instead of choosing ports that are free here")
	cmd.Flags().BoolVar(&options.AutoAccept, "auto-accept", true, "wallets take incoming payments without asking")
	freezesFlag(cmd)
	cmd.Flags().BoolVar(&options.OpenPayments, "open-payments", false, "wallets speak Open Payments too")
	for _, flag := range []string{"open-admin", "plain-http"} {
		restrict(cmd, flag, "goes with --host", func([]string) bool { return len(hosts) > 0 })
	}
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

// freezesFlag asks for what is always so.
func freezesFlag(cmd *cobra.Command) {
	cmd.Flags().Bool("freezes", false, "")
	_ = cmd.Flags().MarkDeprecated("freezes", "and has no effect: every provider may freeze accounts")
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
