package cli

import (
	"fmt"
	"os"
	"strconv"
	"syscall"

	"github.com/spf13/cobra"

	"example.com/relay/internal/config"
	"example.com/relay/internal/storage/backup"
)

func backupCommand() *cobra.Command {
	return &cobra.Command{
		Use: "backup CONFIG FOLDER|URL", Short: "Back up a replica while it runs, copying little but what is new",
		Long: `Make a backup of a replica in FOLDER, or bring the one there up to date. Run it
on the replica's machine, as its user. The replica may be running or stopped.

The backup has all that the replica had when the command began. The earlier one
is replaced only once the new one has been checked. "relay ledger restore" takes FOLDER.

In a store, which an s3:// URL names, it keeps the last two backups. If the archive
is in a store too, it first sends any volumes that are still on their way there.`,
		Example: "  relay ledger backup kenya.b/node.toml /mnt/backups/kenya",
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, err := loadReplica(args[0])
			if err != nil {
				return err
			}
			yieldCPU()
			r, err := takeBackup(cmd, c, args[1])
			for _, name := range r.Damaged {
				fmt.Fprintf(cmd.ErrOrStderr(), "warning: %s had changed in the last backup, so look to its disk\n", name)
			}
			if r.Unpruned != nil {
				cmd.PrintErrln("warning: older backups could not be deleted:", r.Unpruned)
			}
			if err == nil {
				fmt.Fprintf(cmd.OutOrStdout(), "%s goes to cursor %d, at %s. Copied %.1f MB, and kept %.1f MB that it had.\n",
					args[1], r.Head.Cursor, stamp(r.Head.Time), float64(r.Copied)/1e6, float64(r.Kept)/1e6)
				if r.Unread > 0 {
					fmt.Fprintf(cmd.OutOrStdout(), "It did not read %.1f MB of those again. Later runs will, and \"relay ledger verify\" does.\n", float64(r.Unread)/1e6)
				}
			}
			return err
		},
	}
}

// yieldCPU lets the machine's other processes go first. Linux keeps a priority for each thread. A failure costs only speed.
func yieldCPU() {
	const nice = 15
	_ = syscall.Setpriority(syscall.PRIO_PROCESS, 0, nice)
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil {
			_ = syscall.Setpriority(syscall.PRIO_PROCESS, id, nice)
		}
	}
}

func verifyHistoryCommand() *cobra.Command {
	var settings func() (config.Store, error)
	cmd := &cobra.Command{
		Use: "verify FOLDER|URL", Short: "Check a backup, or a stopped replica's data, for damage",
		Long: `Read all of a backup, of a stopped replica's data folder, or of the closed files
in a copy of its folder "history". It names a file that is changed, missing or out
of place. It needs no configuration, and changes nothing in FOLDER. For a data
folder it needs temporary space for a copy of the log, and for a URL of it all.

History is signed only when it moves to the archive, which "relay archive verify" checks.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			store, err := settings()
			if err != nil {
				return err
			}
			folder, done, err := fetchBackup(cmd, store, args[0], os.TempDir())
			if err != nil {
				return err
			}
			defer done()
			r, err := backup.Verify(folder)
			if err = naming(err, folder, args[0]); err == nil && r.Whole {
				fmt.Fprintln(cmd.OutOrStdout(), "Its log, its balances and its history are sound.")
			}
			switch out := cmd.OutOrStdout(); {
			case err != nil:
			case r.Segments == 0:
				fmt.Fprintln(out, "No segment has been closed yet.")
			default:
				fmt.Fprintf(out, "Closed segments: %d, all sound, from %s to %s.\nUp to cursor %d their digest is %s.\n", r.Segments, stamp(r.Earliest), stamp(r.Latest), r.Last, r.Digest)
				if r.After > 0 {
					fmt.Fprintf(out, "Those up to cursor %d are not here. They should be in the archive.\n", r.After)
				}
				if r.Shed > 0 {
					fmt.Fprintf(out, "The evidence of the first %d is gone, as it is after retention.\n", r.Shed)
				}
			}
			return err
		},
	}
	settings = storeFlag(cmd)
	return cmd
}
