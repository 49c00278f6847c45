package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
)

func directoryCommand() *cobra.Command {
	var path string
	var replace bool
	cmd := &cobra.Command{
		Use: "directory", Short: "List the directory's members, or add and remove them", GroupID: GroupFirms, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			directory, err := config.ReadDirectory(path)
			if err != nil {
				return err
			}
			table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
			for _, m := range directory.Members {
				fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", m.Name, m.Role, m.Key, m.Address)
			}
			return table.Flush()
		},
	}
	cmd.PersistentFlags().StringVar(&path, "directory", local.DirectoryFile, "the directory's `file`")
	edit := func(cmd *cobra.Command, change func(*config.Directory) (*config.Directory, error)) error {
		old, err := config.ReadDirectory(path)
		if errors.Is(err, fs.ErrNotExist) {
			old, err = new(config.Directory), nil
		}
		if err != nil {
			return err
		}
		next, err := change(old)
		if err == nil {
			err = next.Succeeds(old) // Running nodes must be able to follow.
		}
		if err != nil {
			return fmt.Errorf("%s is unchanged: %w", path, err)
		}
		if err = next.Write(path); err == nil {
			fmt.Fprintf(cmd.OutOrStdout(), "%s has %d members. Give every firm a copy, to reload.\n", path, len(next.Members))
		}
		return err
	}
	add := &cobra.Command{
		Use: "add ENTRY...", Short: "Add the entries that keygen printed; a ledger's operator and replicas go in together",
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) (err error) {
			entries := make([]*config.Directory, len(paths))
			for i, path := range paths {
				if entries[i], err = config.ReadEntry(path); err != nil {
					return err
				}
			}
			return edit(cmd, func(d *config.Directory) (*config.Directory, error) { return d.With(replace, entries...) })
		},
	}
	add.Flags().BoolVar(&replace, "replace", false, "let an entry take the place of one with the same name")
	cmd.AddCommand(add, &cobra.Command{
		Use: "remove NAME...", Short: "Remove members that have left", Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, names []string) error {
			return edit(cmd, func(d *config.Directory) (*config.Directory, error) { return d.Without(names...) })
		},
	}, pinCommand(&path))
	return cmd
}

func pinCommand(path *string) *cobra.Command {
	var f int
	cmd := &cobra.Command{
		Use: "pin FILE NOTARY...", Short: "Write the keys of some notaries and of every wallet, for \"relay verify --trust\"",
		Args: cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			directory, err := config.ReadDirectory(*path)
			if err != nil {
				return err
			}
			v, err := directory.Verifier(f, args[1:])
			if err != nil {
				return err
			}
			return v.Write(args[0])
		},
	}
	cmd.Flags().IntVar(&f, "f", config.DefaultF, aboutF)
	return cmd
}
