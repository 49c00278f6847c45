package cli

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"example.com/relay/internal/admin"
	"example.com/relay/internal/config"
	"example.com/relay/internal/link"
)

func checkCommand() *cobra.Command {
	return &cobra.Command{
		Use: "check CONFIG...", Short: "Check a node's configuration, key and directory, as it does when it starts", GroupID: GroupFirms,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) (problems error) {
			for _, path := range paths {
				c, err := config.Load(path)
				if problems = errors.Join(problems, err); err != nil {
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

func adminCommand() *cobra.Command {
	var timeout time.Duration
	group := &cobra.Command{Use: "admin", Short: "Ask after, reload or stop nodes on this machine", GroupID: GroupFirms}
	group.PersistentFlags().DurationVar(&timeout, "timeout", 2*time.Minute, "how long to wait for each node")
	add := func(name, short string, run func(context.Context, *admin.Client) (any, error)) {
		group.AddCommand(&cobra.Command{
			Use: name + " CONFIG...", Short: short, Args: cobra.MinimumNArgs(1),
			RunE: func(cmd *cobra.Command, paths []string) (failures error) {
				s := session{out: cmd.OutOrStdout()}
				for _, path := range paths {
					ctx, cancel := context.WithTimeout(cmd.Context(), timeout)
					var result any
					node, err := admin.ClientOf(path)
					if err == nil {
						result, err = run(ctx, node)
					}
					cancel()
					if errors.Is(err, config.ErrNoAdmin) && len(paths) > 1 {
						continue // A pattern may take in an operator's file.
					} else if words, ok := result.(string); err == nil && ok {
						s.say("%s: %s", path, words)
					} else if err == nil {
						err = s.printJSON(result)
					}
					if err != nil {
						failures = errors.Join(failures, fmt.Errorf("%s: %w", path, err))
					}
				}
				return failures
			},
		})
	}
	add("status", "Print a node's status, as JSON", func(ctx context.Context, node *admin.Client) (any, error) { return node.Status(ctx) })
	add("wait", "Wait until a node has caught up", func(ctx context.Context, node *admin.Client) (any, error) {
		return "ready", until(ctx, node.Ready)
	})
	add("reload", "Have a node read its configuration and directory again", func(ctx context.Context, node *admin.Client) (any, error) {
		if err := node.Reload(ctx); !absent(err) {
			return "reloaded", err
		}
		return "not running", nil
	})
	add("drained", "Wait until a draining connector has nothing under way", func(ctx context.Context, node *admin.Client) (any, error) {
		if s, err := node.Status(ctx); err != nil || s.Connector == nil || !s.Connector.Draining {
			return nil, errors.Join(err, errors.New("it must be a connector that has been reloaded with draining = true"))
		}
		return "drained", until(ctx, func(ctx context.Context) error {
			s, err := node.Status(ctx)
			if err == nil && (s.Connector.UnderWay > 0 || !s.Ready) {
				err = fmt.Errorf("%d are under way, or it cannot see all its ledgers", s.Connector.UnderWay)
			}
			return err
		})
	})
	add("stop", "Stop a node as SIGTERM does, and wait until it has", func(ctx context.Context, node *admin.Client) (any, error) {
		return "stopped", until(ctx, func(ctx context.Context) error {
			if err := node.Stop(ctx); !absent(err) {
				return errors.Join(err, errors.New("it is still running"))
			}
			return nil
		})
	})
	return group
}

func absent(err error) bool { return errors.Is(err, syscall.ECONNREFUSED) }

// until repeats try until it works or ctx ends.
func until(ctx context.Context, try func(context.Context) error) error {
	for {
		err := try(ctx)
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("gave up waiting: %w", err)
		case <-time.After(100 * time.Millisecond):
		}
	}
}

func versionCommand() *cobra.Command {
	return &cobra.Command{
		Use: "version", Short: "Print the versions of this program and of its formats", Args: cobra.NoArgs,
		Run: func(cmd *cobra.Command, _ []string) {
			fmt.Fprintf(cmd.OutOrStdout(), "relay %s, built with %s\nlinks: %s\nconfiguration and directory: format %d\ndata folders: format %d\n",
				admin.Version(), runtime.Version(), link.Version, config.Format, admin.DataFormat)
		},
	}
}
