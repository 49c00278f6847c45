package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"example.com/relay/internal/cli"
	"example.com/relay/lab/workload"
	"example.com/relay/lab/workload/generate"
)

// RunRecipe makes a named workload, and runs it.
func RunRecipe(ctx context.Context, recipe *generate.Recipe, choice generate.Options, options Options) (*Report, error) {
	if err := os.MkdirAll(options.Out, 0o755); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnusable, err)
	}
	folder, err := os.MkdirTemp(options.Out, "workload") // The history keeps a copy.
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnusable, err)
	}
	defer os.RemoveAll(folder)
	if err := write(recipe, choice, folder, newScreen(options.Progress)); err != nil {
		return nil, err
	}
	debug.FreeOSMemory() // The nodes will want it.
	return Run(ctx, folder, options)
}

func write(recipe *generate.Recipe, choice generate.Options, folder string, s *screen) error {
	s.say("Making %s, with the seed %d.", recipe.Name, choice.Seed)
	w, notes, err := recipe.Make(choice)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnusable, err)
	}
	for _, note := range notes {
		s.say("%s", note)
	}
	return w.Write(folder)
}

// recipeOrFolder returns nil for a folder. A folder that holds a workload comes before a name, unless only a name will do.
func recipeOrFolder(arg string, needsName bool) (*generate.Recipe, error) {
	recipe := generate.Find(arg)
	_, noFolder := os.Stat(arg)
	_, noWorkload := os.Stat(filepath.Join(arg, workload.NetworkFile))
	switch {
	case recipe != nil && (needsName || noWorkload != nil):
		return recipe, nil
	case noFolder != nil:
		return nil, fmt.Errorf(`%w: %s is not a folder, nor one of the names that "relay-lab workload" lists`, ErrUnusable, arg)
	case needsName:
		return nil, fmt.Errorf("%w: %s is a folder, whose seed, rate and length are fixed", ErrUnusable, arg)
	}
	return nil, nil
}

// choiceFlags adds the generator's flags, and returns a function that says whether any was given.
func choiceFlags(cmd *cobra.Command, choice *generate.Options) (given func() bool) {
	flags := cmd.Flags()
	flags.Int64Var(&choice.Seed, "seed", 1, "the same seed, rate and length give the same workload")
	flags.Int64Var(&choice.Rate, "rate", 0, "ordinary `payments` an hour (default: the workload's own)")
	flags.Int64Var(&choice.Seconds, "seconds", 0, "how long payments keep starting (default: the workload's own)")
	flags.StringVar(&choice.On, "on", "", "put a surge, or the faults of amnesia and the like, on this calm `workload` (default meridian)")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if flags.Changed("rate") && choice.Rate < 1 || flags.Changed("seconds") && choice.Seconds < 1 {
			return &cli.ExitError{Status: unusable, Err: errors.New("--rate and --seconds must be at least 1")}
		}
		return nil
	}
	return func() bool { return slices.ContainsFunc([]string{"seed", "rate", "seconds", "on"}, flags.Changed) }
}

// WorkloadCommand returns "relay-lab workload".
func WorkloadCommand() *cobra.Command {
	var choice generate.Options
	cmd := &cobra.Command{
		Use: "workload [NAME FOLDER]", Short: "List the named workloads, or write one into a folder",
		GroupID: cli.GroupNetwork,
		Args: func(_ *cobra.Command, args []string) error {
			if len(args) != 0 && len(args) != 2 {
				return errors.New("give a name and a folder, or neither")
			}
			return nil
		},
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) == 0 {
				return listRecipes(cmd.OutOrStdout())
			}
			recipe := generate.Find(args[0])
			if recipe == nil {
				return &cli.ExitError{Status: unusable, Err: fmt.Errorf(`%s is not one of the names that "relay-lab workload" lists`, args[0])}
			}
			return status(write(recipe, choice, args[1], newScreen(cmd.OutOrStdout())))
		},
	}
	choiceFlags(cmd, &choice)
	cmd.Flags().BoolVar(&choice.Outside, "outside", false, "keep the marks and leave the faults out, for you to apply to whole machines")
	return cmd
}

func listRecipes(out io.Writer) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tRATE\tSECONDS\t")
	for _, r := range generate.Recipes {
		fmt.Fprintf(table, "%s\t%d\t%d\t%s\n", r.Name, r.Rate, r.Seconds, r.About)
	}
	return table.Flush()
}
