package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger"
	"example.com/relay/internal/node"
)

// withLedgerCommands adds those that an operator runs on a replica that is stopped.
func withLedgerCommands(cmd *cobra.Command) *cobra.Command {
	cmd.AddCommand(foundCommand())
	return cmd
}

func loadReplica(path string) (*config.Node, error) {
	c, err := config.Load(path)
	if err == nil && c.Self().Role != config.Replica {
		return nil, fmt.Errorf("%s: the directory lists %s as a %s, and this command is for a ledger", path, c.Name, c.Self().Role)
	}
	return c, err
}

func foundCommand() *cobra.Command {
	return &cobra.Command{
		Use: "found CONFIG", Short: "Give your word that a ledger has never served, so that it may start with an empty data folder",
		Long: `Mark a replica's data folder for its ledger's first start. "relay init" and
"relay keygen" leave that mark, so this is needed only if you have since chosen
another folder. Every replica needs it, and the first start uses it up.

Never give this word for a ledger that has served: its used keys would pay again.
See "relay ledger restore" for that.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, err := loadReplica(args[0])
			if err == nil {
				err = ledger.MarkFirstStart(node.Real().Disk, c.Resolve(c.Data))
			}
			if err == nil {
				fmt.Fprintf(cmd.OutOrStdout(), "%s will found ledger %s at its next start.\n", c.Name, c.Self().Ledger)
			}
			return err
		},
	}
}
