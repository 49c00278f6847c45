package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"example.com/relay/internal/cli"
	"example.com/relay/lab/history"
	"example.com/relay/lab/workload/generate"
)

const failed, unusable = 1, 2

// Command returns "relay-lab bench".
func Command(faults Faults) *cobra.Command {
	options := Options{Faults: faults}
	var choice generate.Options
	var topRate bool
	cmd := &cobra.Command{
		Use: "bench NAME|FOLDER --out DIR", Short: "Play a workload on real processes, and score it",
		Long: `Start a workload's network, play its payments and events, and score the run.
The workload is a folder, or one of the names that "relay-lab workload" lists.

It writes DIR/history, DIR/report.json and DIR/report.html. The exit status is
0 if the run passes, 1 if it does not, and 2 if the input is unusable.`,
		Example: `  relay-lab bench tiny --out run
  relay-lab bench meridian --seed 7 --rate 5000000 --seconds 60 --out run
  relay-lab bench corridor --top-rate --out search`,
		GroupID: cli.GroupNetwork, Args: cobra.ExactArgs(1),
	}
	chosen := choiceFlags(cmd, &choice)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ctx, out := cmd.Context(), cmd.OutOrStdout()
		options.Progress = out
		recipe, err := recipeOrFolder(args[0], chosen() || topRate)
		var report *Report
		switch {
		case err != nil:
		case recipe == nil:
			report, err = Run(ctx, args[0], options)
		case !topRate:
			report, err = RunRecipe(ctx, recipe, choice, options)
		default:
			var found bool
			if found, err = findTopRate(ctx, recipe, choice, options); err == nil {
				return exit(found)
			}
		}
		if err != nil || !options.Part.Whole() {
			return status(err)
		}
		report.Explain(out)
		fmt.Fprintf(out, "The report, with its plots, is %s.\n", filepath.Join(options.Out, pageFile))
		return exit(report.Passed)
	}
	cmd.Flags().BoolVar(&topRate, "top-rate", false, "search from --rate for the highest that passes, in runs of 20 s, and confirm it in three of --seconds (60)")
	cmd.Flags().StringVar(&options.Out, "out", "", "the `folder` for the results")
	cmd.Flags().StringVar(&options.Net, "net", "", "drive the fresh network that is running from this `folder`, instead of starting one")
	cmd.Flags().Func("part", "with --net, be only this `share` of the drivers, such as 2/4, and leave the audit for later", options.Part.Set)
	cmd.Flags().TimeVar(&options.At, "at", time.Time{}, []string{time.RFC3339}, "with --net, begin at this `time`, such as 2030-01-02T15:04:05Z")
	cmd.Flags().Func("cut", `with --at, record a `+"`fault`"+` that you will make, such as "kill 20 25 m01" or "partition 95 103 m01 m04"`, func(text string) error {
		cut, err := parseCut(text)
		options.Cuts = append(options.Cuts, cut)
		return err
	})
	cmd.Flags().StringArrayVar(&options.Set, "set", nil, "change a `setting` on each node that has it, such as connector.limits.off=true")
	cmd.Flags().BoolVar(&options.Plain, "plain", false, "send each order and each answer in a request of its own, and none in batches")
	cmd.Flags().BoolVar(&options.ByID, "by-id", false, "ask for no tickets, and accept each offer by its ID")
	cmd.Flags().IntVar(&options.Parties, "parties", 0, "give every order so many `bytes` of party data")
	cmd.Flags().IntVar(&options.NodeCores, "node-cores", 0, "keep the nodes to this `number` of cores, and the driver to the rest")
	cmd.MarkFlagsMutuallyExclusive("net", "node-cores")
	cmd.MarkFlagsMutuallyExclusive("net", "set")
	cmd.MarkFlagsMutuallyExclusive("net", "top-rate")
	// These two help to explain a run, and gain nothing that was measured. They are off because the data takes gigabytes, and
	// the profile takes the driver's CPU. A breach keeps the data anyway. Turn them on to trace a missed mark. See journal/bench-and-audit.md.
	cmd.Flags().BoolVar(&options.KeepData, "keep-data", false, "leave the nodes' data in DIR/network")
	cmd.Flags().BoolVar(&options.Profile, "profile", false, "write the driver's own CPU profile to DIR/"+profileFile)
	_ = cmd.MarkFlagRequired("out") // It fails only for a flag that does not exist.
	return cmd
}

// AuditCommand returns "relay-lab audit".
func AuditCommand() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use: "audit DIR...", Short: "Check a saved run against every promise",
		Long: `Check the history that "relay-lab bench" saved in DIR against every promise and mark.
For a run of several drivers, give each one's. All but the first may be the URL of a web server that has DIR/history.

The exit status is 0 if the run passes, 1 if it does not, and 2 if the history cannot be read.`,
		GroupID: cli.GroupNetwork, Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, folders []string) error {
			out := cmd.OutOrStdout()
			for i, folder := range folders {
				if _, absent := os.Stat(filepath.Join(folder, history.RunFile)); absent != nil && !(history.Folder{Path: folder}).Served() {
					folders[i] = filepath.Join(folder, historyFolder)
				}
			}
			result, err := newScreen(cmd.ErrOrStderr()).audit(folders...)
			if err != nil {
				return &cli.ExitError{Status: unusable, Err: err}
			}
			if asJSON {
				return errors.Join(json.NewEncoder(out).Encode(result), exit(result.Passed))
			}
			result.Explain(out)
			fmt.Fprintln(out, result.Summary())
			return exit(result.Passed)
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print the result for programs")
	return cmd
}

// status gives an error the exit status that it deserves.
func status(err error) error {
	if errors.Is(err, ErrUnusable) {
		return &cli.ExitError{Status: unusable, Err: err}
	}
	return err
}

func exit(passed bool) error {
	if passed {
		return nil
	}
	return &cli.ExitError{Status: failed}
}
