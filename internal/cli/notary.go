package cli

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"example.com/relay/internal/config"
	"example.com/relay/internal/notary"
	"example.com/relay/internal/notary/closings/closing"
	"example.com/relay/internal/storage/objects"
	"example.com/relay/internal/storage/segment"
	"example.com/relay/protocol"
)

func withNotaryCommands(cmd *cobra.Command) *cobra.Command {
	cmd.AddCommand(notaryBackupCommand(), notaryRestoreCommand())
	return cmd
}

func loadNotary(path string) (*config.Node, error) {
	c, err := config.Load(path)
	if err == nil && c.Self().Role != config.Notary {
		err = fmt.Errorf("%s is not a notary's configuration", path)
	}
	return c, err
}

// rereadIn is how many bytes a backup that keeps running checks in a pass. One that runs once checks all, which is zero.
func rereadIn(every time.Duration) int {
	const bytesPerSecond = 2 << 20
	return int(math.Ceil(max(every, 0).Seconds() * bytesPerSecond))
}

func notaryBackupCommand() *cobra.Command {
	var every time.Duration
	cmd := &cobra.Command{
		Use: "backup CONFIG FOLDER|URL", Short: "Back up a notary while it runs, copying only what is new",
		Long: `Copy a notary's seats and closings to FOLDER, or bring the backup there up to date.
Run it on the notary's machine, as its user. The notary may be running or stopped.

Each closing is checked before it is copied, and nothing in FOLDER is ever deleted.
Those that FOLDER has already are read again, and replaced if they are damaged.
With --every that goes on by turns, at 2 MB a second, which suits a large archive.
The notary's keys and settings are not copied. "relay notary restore" takes FOLDER.`,
		Example: "  relay notary backup accra/node.toml /mnt/backups/accra --every 10s",
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, err := loadNotary(args[0])
			if err != nil {
				return err
			}
			disk, archive, err := notaryDisk(cmd, c, args[1:])
			if err != nil {
				return err
			}
			pass, err := notary.Backup(c, disk, archive, args[1], rereadIn(every))
			if err != nil {
				return err
			}
			if !config.IsStore(args[1]) { // There no run can spoil another's work.
				lock, err := disk.Lock(disk.PathJoin(args[1], "backup-lock"))
				if err != nil {
					return fmt.Errorf("is another backup being made in %s? %w", args[1], err)
				}
				defer lock.Close()
			}
			for {
				r, err := pass()
				if r.Mended > 0 {
					cmd.PrintErrf("warning: %d closings were damaged in the backup, and have been copied again, so look to its disk\n", r.Mended)
				}
				switch news := r.Copied > 0 || every <= 0; {
				case err != nil, !news:
				case r.Unread > 0:
					fmt.Fprintf(cmd.OutOrStdout(), "%s has every closing, of which %d are yet to be checked. New closings: %d.\n", args[1], r.Unread, r.Copied)
				default:
					fmt.Fprintf(cmd.OutOrStdout(), "%s is up to date. New closings: %d.\n", args[1], r.Copied)
				}
				if every <= 0 {
					return err
				} else if err != nil {
					cmd.PrintErrln(err)
				}
				select {
				case <-time.After(every):
				case <-cmd.Context().Done():
					return err
				}
			}
		},
	}
	cmd.Flags().DurationVar(&every, "every", 0, "keep running, and bring it up to date this often")
	return cmd
}

func notaryRestoreCommand() *cobra.Command {
	return &cobra.Command{
		Use: "restore CONFIG FOLDER|URL", Short: "Give a notary that has lost its data folder what its backup holds",
		Long: `Put back a notary's seats and closings. Then start it as usual. It signs nothing
until it has caught up with the other members, so it cannot contradict what it signed
after the backup was made.`,
		Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, err := loadNotary(args[0])
			if err != nil {
				return err
			}
			disk, archive, err := notaryDisk(cmd, c, args[1:])
			if err != nil {
				return err
			}
			closings, err := notary.Restore(c, disk, archive, args[1])
			if err == nil {
				fmt.Fprintf(cmd.OutOrStdout(), "Closings put back: %d. Start the notary, and it catches up with the other members.\n", closings)
			}
			return err
		},
	}
}

// notaryDisk returns one that has a notary's backup on it, and the store of its archive, if that has one.
func notaryDisk(cmd *cobra.Command, c *config.Node, backup []string) (vfs.FS, objects.Store, error) {
	disk, err := mountAll(cmd, c.StoreSettings(), backup)
	archive, unopened := objects.OpenArchive(cmd.Context(), c, vfs.Default)
	return disk, archive, cmp.Or(err, unopened)
}

// verifyClosings checks those in some folders. Each committee's must reach its own deadline, or else want.Through.
func verifyClosings(disk vfs.FS, folders []string, want segment.Expected, through map[protocol.CommitteeID]protocol.Instant) ([]closing.Report, error) {
	reports, err := closing.Verify(disk, folders, want.Trusted, protocol.Instant(want.After))
	if err != nil {
		return nil, err
	}
	return reports, closing.Reach(reports, protocol.Instant(want.Through), through)
}

func printClosings(out io.Writer, reports []closing.Report) {
	for _, r := range reports {
		end := "its retirement"
		if r.Until != protocol.Never {
			end = stamp(r.Until)
		}
		fmt.Fprintf(out, "The archive of committee %s is sound. Its %d closings have %d executed payments, and go up to %s.\n", r.Committee, r.Closings, r.Executed, end)
	}
}
