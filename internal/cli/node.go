package cli

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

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
				return fmt.Errorf("%s: the directory lists %s as a %s, and this command is for a %s", args[0], c.Name, c.Self().Role, role)
			}
			return Serve(cmd.Context(), c, level, run)
		},
	}
	cmd.Flags().TextVar(&level, "log", slog.LevelInfo, "the least `level` to log: debug, info, warn or error")
	for _, v := range variants {
		cmd.Flags().Bool(v.Flag, false, v.Usage)
	}
	return cmd
}

// Serve runs a node, with its log on standard error.
func Serve(ctx context.Context, c *config.Node, level slog.Level, run Runner) error {
	slog.SetDefault(slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: level})))
	slog.Info("starting", "node", c.Name, "pid", os.Getpid(), "listen", c.Listen)
	world, hangUps := node.Real(), make(chan os.Signal, 1)
	signal.Notify(hangUps, syscall.SIGHUP)
	world.Reread = hangUps
	if err := run(ctx, c, world); err != nil {
		return fmt.Errorf("%s: %w", c.Name, err)
	}
	slog.Info("stopped", "node", c.Name)
	return nil
}
