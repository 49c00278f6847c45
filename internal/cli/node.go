package cli

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"example.com/relay/internal/admin"
	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
)

// A Runner runs one kind of node until its context ends.
type Runner = func(context.Context, *config.Node, node.World) error

// A Variant is another way to run a node, which a flag chooses.
type Variant struct {
	Flag, Usage string
	Role        config.Role
	Run         Runner
}

// Node returns the command that runs one kind of node, in the real world and no other.
func Node(role config.Role, short string, run Runner, variants ...Variant) *cobra.Command {
	var level slog.Level
	cmd := &cobra.Command{
		Use: string(role) + " CONFIG", Short: short, GroupID: GroupNodes, Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			for _, v := range variants {
				if chosen, _ := cmd.Flags().GetBool(v.Flag); chosen {
					role, run = v.Role, v.Run
				}
			}
			c, err := config.Load(args[0])
			if err != nil {
				return err
			}
			if c.Self().Role != role {
				return fmt.Errorf("%s: the directory lists %s as a %s, and this command is for a %s",
					args[0], c.Name, c.Self().Role, role)
			}
			if cmd.Flags().Changed("log") {
				c.Log.Level = level
			}
			return admin.Serve(cmd.Context(), c, run)
		},
	}
	cmd.Flags().TextVar(&level, "log", slog.LevelInfo, "the least `level` to log until the first reload: debug, info, warn or error")
	for _, v := range variants {
		cmd.Flags().Bool(v.Flag, false, v.Usage)
	}
	return cmd
}
