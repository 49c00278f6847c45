package cli

import (
	"context"
	"errors"
	"fmt"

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
			return admin.Serve(cmd.Context(), c, run)
		},
	}
	for _, v := range variants {
		cmd.Flags().Bool(v.Flag, false, v.Usage)
	}
	return cmd
}

func checkCommand() *cobra.Command {
	return &cobra.Command{
		Use: "check CONFIG...", Short: "Check a node's configuration, key and directory, as it does when it starts", GroupID: GroupFirms,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) (problems error) {
			for _, path := range paths {
				c, err := config.Load(path)
				problems = errors.Join(problems, err)
				if err != nil {
					continue
				}
				for _, warning := range c.Warnings() {
					fmt.Fprintln(cmd.OutOrStdout(), "warning:", warning)
				}
				fmt.Fprintf(cmd.OutOrStdout(), "%s: ok\n", c.Name)
			}
			return problems
		},
	}
}
