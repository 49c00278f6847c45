package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"example.com/relay/internal/admin"
	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
)

// An adminTask is done to the node that a file configures. It returns a word for people, or else a value to print as JSON.
type adminTask func(ctx context.Context, path string, endpoint *admin.Client) (any, error)

func adminCommand() *cobra.Command {
	var timeout time.Duration
	group := &cobra.Command{
		Use: "admin", Short: "Ask after, reload or stop nodes on this machine", GroupID: GroupFirms,
		// Without these, a misspelt task would do nothing and pass for success.
		Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	group.PersistentFlags().DurationVar(&timeout, "timeout", 2*time.Minute, "how long to wait for each node")
	add := func(name, short string, task adminTask) {
		group.AddCommand(&cobra.Command{
			Use: name + " CONFIG...", Short: short, Args: cobra.MinimumNArgs(1),
			RunE: func(cmd *cobra.Command, paths []string) (failures error) {
				s := session{ctx: cmd.Context(), out: cmd.OutOrStdout(), timeout: timeout}
				skipped := 0
				for _, path := range paths {
					err := s.administer(path, task)
					if errors.Is(err, config.ErrNoAdmin) { // A pattern may take in an operator's file, but not only such.
						if skipped++; skipped < len(paths) {
							continue
						}
					}
					if err != nil {
						failures = errors.Join(failures, fmt.Errorf("%s: %w", path, err))
					}
				}
				return failures
			},
		})
	}
	add("status", "Print a node's status, as JSON", getStatus)
	add("wait", "Wait until a node has caught up", awaitReady)
	add("reload", "Have a node read its configuration and directory again", reload)
	add("drained", "Wait until a draining connector has nothing under way", awaitDrained)
	add("may-stop", "Wait until a notary's committees, or a replica's ledger, can do without it", awaitSpare)
	add("stop", "Stop a node as SIGTERM does, and wait until it has", stopNode)
	group.AddCommand(windUpCommand(&timeout))
	return group
}

func (s *session) administer(path string, task adminTask) error {
	endpoint, err := admin.ClientOf(path)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(s.ctx, s.timeout)
	defer cancel()
	result, err := task(ctx, path, endpoint)
	if err != nil {
		return err
	}
	if word, ok := result.(string); ok {
		s.say("%s: %s", path, word)
		return nil
	}
	return s.printJSON(result)
}

func getStatus(ctx context.Context, _ string, endpoint *admin.Client) (any, error) {
	return endpoint.Status(ctx)
}

func awaitReady(ctx context.Context, _ string, endpoint *admin.Client) (any, error) {
	return "ready", until(ctx, endpoint.Ready)
}

func reload(ctx context.Context, path string, endpoint *admin.Client) (any, error) {
	forked := checkForks(path)
	err := endpoint.Reload(ctx)
	running := absent(err) && endpoint.Running()
	if running { // It may have begun to listen since it refused.
		err = endpoint.Reload(ctx)
	}
	switch {
	case !absent(err):
		return "reloaded", errors.Join(err, forked)
	case running:
		return nil, errElsewhere
	}
	return "not running", forked
}

// checkForks keeps an operator from taking a revocation for done, when the node holds a rival entry. Another
// firm's fork earns only a warning, or any firm could have everybody's reloads fail.
func checkForks(path string) (own error) {
	settings, err := config.ReadSettings(path)
	if err != nil {
		return nil // The node will say.
	}
	firms, err := settings.Forks()
	if err != nil {
		slog.Warn("cannot compare the directory's file with what the node has", "cause", err)
	}
	for _, firm := range firms {
		fork := fmt.Errorf("the entry of %s in the directory's file contradicts the one that the node has, so a change or a revocation may not hold: "+
			`the firm must run "relay keys sign %[1]s --config %s", and publish that`, firm, path)
		if firm == config.FirmOf(settings.Name) {
			own = fork
		} else {
			slog.Warn(fork.Error())
		}
	}
	return own
}

var errStandingBy = errors.New("it is standing by: ask its partner, which is the active one")

func awaitDrained(ctx context.Context, _ string, endpoint *admin.Client) (any, error) {
	if s, err := endpoint.Status(ctx); err != nil {
		return nil, err
	} else if s.StandingBy {
		return nil, errStandingBy
	} else if s.Connector == nil || !s.Connector.Draining {
		return nil, errors.New("it must be a connector that has been reloaded with draining = true")
	}
	return "drained", until(ctx, func(ctx context.Context) error {
		s, err := endpoint.Status(ctx)
		if err == nil && s.Connector == nil {
			err = errStandingBy
		} else if err == nil && (s.Connector.UnderWay > 0 || !s.Ready) {
			err = fmt.Errorf("%d are under way, or it cannot see all its ledgers", s.Connector.UnderWay)
		}
		return err
	})
}

func awaitSpare(ctx context.Context, _ string, endpoint *admin.Client) (any, error) {
	var why error // The node's last word, which a call that runs out of time must not hide.
	for {
		var refusal *admin.Error
		switch err := endpoint.MayStop(ctx); {
		case err == nil:
			return "may stop", nil
		case errors.As(err, &refusal) && refusal.Code != http.StatusServiceUnavailable:
			return nil, err
		case why == nil || ctx.Err() == nil:
			why = err
		}
		if !node.Sleep(ctx, 100*time.Millisecond) {
			return nil, fmt.Errorf("gave up waiting: %w", why)
		}
	}
}

func stopNode(ctx context.Context, _ string, endpoint *admin.Client) (any, error) {
	return "stopped", until(ctx, func(ctx context.Context) error {
		if err := endpoint.Stop(ctx); !absent(err) {
			return errors.Join(err, errors.New("it is still running"))
		}
		if endpoint.Running() {
			return errElsewhere
		}
		return nil
	})
}

var errElsewhere = errors.New("it is running, but not at the file's [admin] listen: put back the address that it started with")

func absent(err error) bool { return errors.Is(err, syscall.ECONNREFUSED) }

// until repeats try until it works or ctx ends.
func until(ctx context.Context, try func(context.Context) error) error {
	var reason error
	for {
		err := try(ctx)
		if err == nil {
			return nil
		}
		if reason == nil || ctx.Err() == nil { // A try that the end of the wait cuts short says nothing of the node.
			reason = err
		}
		if !node.Sleep(ctx, 100*time.Millisecond) {
			return fmt.Errorf("gave up waiting: %w", reason)
		}
	}
}
