package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"example.com/relay/internal/admin"
	"example.com/relay/internal/config"
)

func gatewayCommand() *cobra.Command {
	var rebuild bool
	cmd := &cobra.Command{
		Use: "gateway CONFIG", Short: "Run a gateway between a bank's wallet and its ISO 20022 hub", GroupID: GroupNodes, Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			paceCollector(false)
			cmd.SetErr(admin.LastWords{})
			return admin.ServeGateway(cmd.Context(), args[0], rebuild)
		},
	}
	// It brings back a lost database from the ledger's history. It is off because a hub would post a second time whatever another
	// core had posted under other IDs. Give it for one start, after a loss of the database. See journal/iso-20022.md.
	cmd.Flags().BoolVar(&rebuild, "rebuild", false, "give your word that the pool's history is this gateway's, so that an empty database may be filled from it")
	return cmd
}

func checkGateway(cmd *cobra.Command, path string) error {
	c, err := config.LoadGateway(path)
	if err == nil {
		fmt.Fprintf(cmd.OutOrStdout(), "%s: ok\n", c.BIC)
	}
	return err
}
