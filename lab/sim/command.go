package sim

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"example.com/relay/internal/cli"
)

// Sweep runs count seeds from first, some at a time, until ctx ends. It calls each with one result at a time.
func Sweep(ctx context.Context, run func(uint64, io.Writer) Result, first, count uint64, parallel int, each func(Result)) {
	var next atomic.Uint64
	var workers sync.WaitGroup
	var mu sync.Mutex
	for range parallel {
		workers.Go(func() {
			for n := next.Add(1); n <= count && ctx.Err() == nil; n = next.Add(1) {
				result := run(first+n-1, nil)
				mu.Lock()
				each(result)
				mu.Unlock()
			}
		})
	}
	workers.Wait()
}

// Command is "relay-lab sim".
func Command() *cobra.Command {
	var first, count uint64
	var closing bool
	var parallel, failures int
	var trace, flooded, forking, rekeying, locking, tickets, restoring, reshuffling bool
	var forgetful, paired, beating bool
	cmd := &cobra.Command{
		Use: "sim", Short: "Run whole networks on virtual time, under seeded faults and cheats",
		Long: `Run whole networks of real cores on virtual time, and check every promise. Each seed
chooses a network, its payments, its faults and its cheats, and always plays out the same.

The exit status is 0 if every seed passes, and 1 if any does not.`,
		Example: "  relay-lab sim --seeds 1000\n  relay-lab sim --seed 417 --trace | less",
		GroupID: cli.GroupNetwork, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			slog.SetDefault(slog.New(slog.DiscardHandler))
			debug.SetGCPercent(800)
			run := Run
			if flooded {
				run, parallel = RunFlood, 1
				debug.SetGCPercent(100) // A flood's world holds up to a gigabyte.
				debug.SetGCPercent(100) // Its dust is large.
			} else if closing {
				run = RunClosings
			} else if forking {
				run = RunFork
			} else if rekeying {
				run = RunKeys
			} else if locking {
				run = RunParallel
			} else if tickets {
				run = RunTickets
			} else if beating {
				run = RunBeat
			} else if paired {
				run = RunStandbys
			} else if restoring {
				run = RunRestore
			} else if reshuffling {
				run = RunMembers
			}
			if forgetful && restoring {
				run = RunRestoreBeyondHorizon
			} else if forgetful {
				run = RunHorizon
			}
			if trace {
				out := bufio.NewWriter(cmd.OutOrStdout())
				defer out.Flush()
				return run(first, out).Err
			}
			return sweep(cmd.Context(), cmd.OutOrStdout(), run, first, count, max(parallel, 1), failures)
		},
	}
	cmd.Flags().Uint64Var(&first, "seed", 1, "the first seed")
	cmd.Flags().Uint64Var(&count, "seeds", 100, "how many seeds to run")
	cmd.Flags().IntVar(&parallel, "parallel", runtime.GOMAXPROCS(0), "how many to run at a time")
	cmd.Flags().IntVar(&failures, "failures", 10, "stop after this many have failed")
	// These choose what is simulated or printed, and gain nothing that was measured. They are off because each makes a seed
	// mean another run, or prints too much for many. Turn --trace on for a seed that failed, and the others after changing
	// what they name. See journal/simulator.md, and for --keys, --fork and --locks, identity.md, forks.md and parallel-
	// locking.md beside it.
	cmd.Flags().BoolVar(&trace, "trace", false, "run only the first seed, and print all that happens")
	cmd.Flags().BoolVar(&flooded, "flood", false, "give work a cost, and have some parties send all that they can; one seed at a time")
	cmd.Flags().BoolVar(&rekeying, "keys", false, "have firms change and revoke their keys")
	cmd.Flags().BoolVar(&closing, "closings", false, "have notaries close their past within seconds, while ledgers are away")
	cmd.Flags().BoolVar(&reshuffling, "members", false, "have ledgers change which of their replicas vote")
	cmd.Flags().BoolVar(&forking, "fork", false, "make the committees' logs fork")
	cmd.Flags().BoolVar(&tickets, "tickets", false, "as --locks, with receivers that accept by ticket")
	cmd.Flags().BoolVar(&locking, "locks", false, "have wallets lock hops in parallel, with faults at each step of that")
	cmd.Flags().BoolVar(&beating, "beat", false, "set every replica and notary to the longest beat")
	cmd.Flags().BoolVar(&paired, "standbys", false, "give wallets and connectors second nodes, and have those take over")
	cmd.Flags().BoolVar(&restoring, "restore", false, "restore ledgers from backups, and audit how they reconcile")
	cmd.Flags().BoolVar(&forgetful, "horizon", false, "give ledgers a horizon of seconds, and keep nodes away for longer; it goes with --restore too")
	return cmd
}

func sweep(ctx context.Context, out io.Writer, run func(uint64, io.Writer) Result, first, count uint64, parallel, failures int) error {
	sweeping, stop := context.WithCancel(ctx)
	defer stop()
	began, counts, ran, failed := time.Now(), map[string]int{}, 0, 0
	Sweep(sweeping, run, first, count, parallel, func(r Result) {
		for what, n := range r.Counts {
			counts[what] += n
		}
		ran++
		if ran%10_000 == 0 {
			fmt.Fprintf(out, "%d seeds so far\n", ran)
		}
		if r.Err != nil {
			fmt.Fprintf(out, "seed %d: %v\n", r.Seed, r.Err)
			failed++
			if failed >= failures {
				stop()
			}
		}
	})
	for _, what := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(out, "%10d  %s\n", counts[what], what)
	}
	fmt.Fprintf(out, "%d seeds in %v\n", ran, time.Since(began).Round(time.Second))
	if failed > 0 {
		return fmt.Errorf("%d failed; to see why, run relay-lab sim --trace --seed N", failed)
	}
	return ctx.Err()
}
