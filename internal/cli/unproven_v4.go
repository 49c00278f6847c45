package cli

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"example.com/relay/internal/ledger/native/archive"
)

// This file has the operator's word for what an earlier release left, and a ledger cannot check.

func adoptArchiveCommand() *cobra.Command {
	var vouch bool
	cmd := &cobra.Command{
		Use: "adopt CONFIG", Short: "List, or vouch for, the volumes of an earlier release that a replica does not read",
		Long: `A volume from before format 4.2 does not say which history it is of, and one from
before an earlier release's restore may have changes that the restore gave up.
A replica adopts such a volume by itself if its own history follows from it, or if
another replica has adopted it. This lists the rest, and exits with 1 if there are any.

First bring back any later volumes that were moved away, which may prove these.
Move any that may be a trial's out of the archive. Then --vouch has the replica
read all that are still listed. Run it on the replica's machine, as its user.
The replica need not stop, and the other replicas take its word.`,
		Example: "  relay archive adopt kenya.a/node.toml --vouch",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, err := loadReplica(args[0])
			if err != nil {
				return err
			}
			folder, out := c.ArchiveFolder(), cmd.OutOrStdout()
			waiting, err := archive.ReadUnproven(vfs.Default, folder)
			switch {
			case err != nil:
				return err
			case waiting.History == "":
				return fmt.Errorf("the replica has not looked at %s: it does once it serves, if it has archived anything", folder)
			case len(waiting.Volumes) == 0:
				fmt.Fprintf(out, "No volume in %s waits to be adopted.\n", folder)
				return nil
			}
			for _, name := range waiting.Volumes {
				fmt.Fprintln(out, name)
			}
			volumes := count(len(waiting.Volumes), "volume", "volumes")
			if !vouch {
				return fmt.Errorf("nothing proves %s in %s: add --vouch only if you know them to be this ledger's", volumes, folder)
			}
			if err := waiting.Vouch(vfs.Default, folder); err != nil {
				return err
			}
			fmt.Fprintf(out, "Adopted %s on your word.\n", volumes)
			return nil
		},
	}
	cmd.Flags().BoolVar(&vouch, "vouch", false, "give your word that the listed volumes are this ledger's own history")
	return cmd
}
