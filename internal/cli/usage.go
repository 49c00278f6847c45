package cli

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// This file refuses the command lines that would otherwise run with a part ignored.

// refuseUnknown makes a mistake of any word after a command that only has others under it. Cobra would print the help, and succeed.
func refuseUnknown(parent *cobra.Command) {
	for _, cmd := range parent.Commands() {
		if !cmd.Runnable() {
			cmd.Args, cmd.RunE = cobra.NoArgs, func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
		}
		refuseUnknown(cmd)
	}
}

// restrict makes a mistake of a flag that is given where it would do nothing, or harm. The reason follows the flag's name in a sentence.
func restrict(cmd *cobra.Command, flag, reason string, allowed func(args []string) bool) {
	earlier := cmd.PreRunE
	cmd.PreRunE = func(cmd *cobra.Command, args []string) error {
		if cmd.Flags().Changed(flag) && !allowed(args) {
			return usageError{fmt.Errorf("--%s %s", flag, reason)}
		} else if earlier != nil {
			return earlier(cmd, args)
		}
		return nil
	}
}

// A usageError is a mistake in a command line that cobra has let pass.
type usageError struct{ error }

// forbid is restrict for a flag that a command shares with others, and never has a use for.
func forbid(cmd *cobra.Command, flag, reason string) {
	restrict(cmd, flag, reason, func([]string) bool { return false })
}

// printsCSV takes --json from a command.
func printsCSV(cmd *cobra.Command) {
	cmd.Flag("json").Hidden = true
	forbid(cmd, "json", "is not for this command, which prints CSV")
}

// freeText has the flags for which an empty value means what it says.
var freeText = []string{"memo", "reason", "reference"}

// refuseEmpty catches a script's unset variable. An empty --key would be a new one at each run, and an empty limit none.
func refuseEmpty(cmd *cobra.Command, args []string) (err error) {
	if i := slices.Index(args, ""); i >= 0 {
		err = fmt.Errorf("argument %d is empty", i+1)
	}
	cmd.Flags().Visit(func(f *pflag.Flag) {
		list, isList := f.Value.(pflag.SliceValue)
		empty := f.Value.String() == "" && f.Value.Type() != "func" || isList && len(list.GetSlice()) == 0 // A function's flag keeps no text, and judges its own.
		if empty && !slices.Contains(freeText, f.Name) {
			err = errors.Join(err, fmt.Errorf("--%s is empty: give it a value, or leave it out", f.Name))
		}
	})
	return err
}
