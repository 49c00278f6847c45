package place

import (
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"example.com/relay/internal/cli"
	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
	"example.com/relay/lab/workload"
)

// Command returns "relay-lab place".
func Command() *cobra.Command {
	options := local.Options{OpenAdmin: true, PortsByHost: true}
	cmd := &cobra.Command{
		Use: "place WORKLOAD NETWORK HOST...", Short: "Write a workload's network for several machines, and start nothing",
		Long: `Deal the nodes of the workload in one folder out to some hosts, and write their network into another.

The nodes' admin endpoints are open to the other machines, over plain HTTP, so use a private network.`,
		Example: "  relay-lab place workload net alpha beta gamma",
		GroupID: cli.GroupNetwork, Args: cobra.MinimumNArgs(2 + Thirds),
	}
	cmd.Flags().IntVar(&options.FirstPort, "first-port", 3000, "count up from this `port` on each host")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		w, err := workload.Read(args[0])
		if err != nil {
			return err
		}
		machines, err := Deal(w, args[2:])
		if err != nil {
			return err
		}
		hosts, table := map[string]string{}, tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "HOST\tTHIRD\tNODES\tLOAD\tNOTARIES")
		for _, m := range machines {
			var notaries []string
			for _, n := range m.Nodes {
				if hosts[n.Name] = m.Host; n.Role == config.Notary {
					notaries = append(notaries, n.Name)
				}
			}
			fmt.Fprintf(table, "%s\t%d\t%d\t%.1f%%\t%s\n", m.Host, m.Third+1, len(m.Nodes), 100*m.Load, strings.Join(notaries, " "))
		}
		options.Host = func(n local.Node) string { return hosts[n.Name] }
		network, err := local.Create(args[1], w.Network, options)
		if err != nil {
			return err
		}
		network.Close()
		return table.Flush()
	}
	return cmd
}
