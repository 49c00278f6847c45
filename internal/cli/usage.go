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

// freeText has the flags for which an empty value means what it says.
var freeText = []string{"memo", "reason", "reference"}

// refuseEmpty catches a script's unset variable. An empty --key would be a new one at each run, and an empty limit none.
func refuseEmpty(cmd *cobra.Command, args []string) (err error) {
	if i := slices.Index(args, ""); i >= 0 {
		err = fmt.Errorf("argument %d is empty", i+1)
	}
	cmd.Flags().Visit(func(f *pflag.Flag) {
		if f.Value.Type() == "string" && f.Value.String() == "" && !slices.Contains(freeText, f.Name) {
			err = errors.Join(err, fmt.Errorf("--%s is empty: give it a value, or leave it out", f.Name))
		}
	})
	return err
}
