package cli

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger"
	"example.com/relay/internal/migrate"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// withLedgerCommands adds those that an operator runs beside a replica.
func withLedgerCommands(cmd *cobra.Command) *cobra.Command {
	cmd.AddCommand(foundCommand(), replicasCommand(), restoreCommand(), backupCommand(), verifyHistoryCommand())
	cmd.AddCommand(reconcileCommands()...)
	return cmd
}

func loadReplica(path string) (*config.Node, error) {
	c, err := config.Load(path)
	if err == nil && c.Self().Role != config.Replica {
		return nil, fmt.Errorf("%s: the directory lists %s as a %s, and this command is for a ledger", path, c.Name, c.Self().Role)
	}
	return c, err
}

func foundCommand() *cobra.Command {
	return &cobra.Command{
		Use: "found CONFIG", Short: "Give your word that a ledger has never served, so that it may start with an empty data folder",
		Long: `Mark a replica's data folder for its ledger's first start. "relay init" and
"relay keygen" leave that mark, so this is needed only if you have since chosen
another folder. Every replica needs it, and the first start uses it up.

Never give this word for a ledger that has served: its used keys would pay again.
See "relay ledger restore" for that.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, err := loadReplica(args[0])
			if err == nil {
				err = ledger.MarkFirstStart(node.Real().Disk, c.Resolve(c.Data))
			}
			if err == nil {
				fmt.Fprintf(cmd.OutOrStdout(), "%s will found ledger %s at its next start.\n", c.Name, c.Self().Ledger)
			}
			return err
		},
	}
}

func restoreCommand() *cobra.Command {
	var o ledger.RestoreOptions
	var lostSince string
	cmd := &cobra.Command{
		Use: "restore CONFIG [BACKUP|URL...]", Short: "Begin a new era from the longest log that is left, and declare what is lost",
		Long: `Begin a new era on one stopped replica. It takes the longest log among the
replica's own and the backups, and declares the loss of all that came after it.
If that copy is damaged, or any does not open or has a log that is cut short,
it changes nothing until you choose.
A backup is a copy of any replica's data folder, or of the folder "replica" in it.
One in a store is fetched into the data folder first, and needs that much more room.

Stop every replica of the ledger first, and be sure that none is left running
elsewhere. Afterwards the others must start with empty data folders.
No backup is changed, and what is replaced is kept in the data folder.`,
		Example: "  relay ledger restore kenya.a/node.toml backup kenya.b/data kenya.c/data",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if lostSince != "" {
				since, err := time.Parse(time.RFC3339, lostSince)
				if err != nil {
					return &ExitError{2, fmt.Errorf("--lost-since %q: write a time such as 2030-01-31T12:00:00Z", lostSince)}
				}
				o.LostSince = protocol.InstantOf(since)
			}
			c, err := loadReplica(args[0])
			if err != nil {
				return err
			}
			world, out := node.Real(), cmd.OutOrStdout()
			urls := map[string]string{} // By the folders into which they are fetched.
			for _, place := range args[1:] {
				folder, done, err := fetchBackup(cmd, c.StoreSettings(), place, c.Resolve(c.Data))
				if err != nil {
					return err
				}
				defer done()
				if o.From = append(o.From, folder); config.IsStore(place) {
					urls[folder] = place
				}
			}
			o.Now = world.Now()
			o.Convert = func(folder string) error { return migrate.Folder(c, world.Disk, folder) }
			o.Looked = func(s ledger.Source) {
				s.Folder = cmp.Or(urls[s.Folder], s.Folder)
				printSource(out, s)
			}
			rand.Read(o.Seed[:])
			era, err := ledger.Restore(c, world.Disk, o)
			if err == nil {
				err = migrate.Folder(c, world.Disk, c.Resolve(c.Data)) // An earlier release must now refuse it.
			}
			if err == nil {
				printEra(out, c, era)
			}
			return err
		},
	}
	// It is off because every balance then goes back to genesis. There is no gain to measure. See journal/eras.md.
	cmd.Flags().BoolVar(&o.FromNothing, "from-nothing", false, "if there is no log, start from genesis, and declare every change lost")
	// It is off because the ledger stops whenever it reads the damaged part. It can save a longer log. See journal/bugs/2357-restore-prefers-damaged-copy.md.
	cmd.Flags().BoolVar(&o.AcceptDamage, "accept-damage", false, "take a damaged copy if it opens, and goes further than any that is sound; single bad bytes in its history are corrected")
	cmd.Flags().StringVar(&lostSince, "lost-since", "", "take in a loss at this `time`, which a member reports and the ledger has gone on from")
	return cmd
}

func stamp(t protocol.Instant) string { return t.Time().Format("2006-01-02T15:04:05.000Z07:00") }

func printSource(out io.Writer, s ledger.Source) {
	switch {
	case s.Unusable != nil:
		fmt.Fprintf(out, "  unusable  %s: %v\n", s.Folder, s.Unusable)
	case s.Chosen:
		fmt.Fprintf(out, "  chosen    %s goes to cursor %d, at %s\n", s.Folder, s.Head.Cursor, stamp(s.Head.Time))
	default:
		fmt.Fprintf(out, "  not used  %s goes to cursor %d, at %s\n", s.Folder, s.Head.Cursor, stamp(s.Head.Time))
	}
	if s.Damage != nil {
		fmt.Fprintf(out, "            It is damaged: %v\n", s.Damage)
	}
	if s.Cut != nil {
		fmt.Fprintf(out, "            Its log is cut short: %v\n", s.Cut)
	}
}

func printEra(out io.Writer, c *config.Node, era protocol.Era) {
	l := c.Network.Ledger(c.Self().Ledger)
	fmt.Fprintf(out, "Ledger %s begins era %s.\n", l.ID, era.ID)
	if era.Kept.Time == 0 {
		fmt.Fprintf(out, "Lost: whatever it did from its founding to %s.\n", stamp(era.Began))
	} else {
		fmt.Fprintf(out, "Lost: whatever else it did from %s to %s, which is %v.\n",
			stamp(era.Kept.Time), stamp(era.Began), era.Began.Sub(era.Kept.Time).Round(time.Millisecond))
	}
	fmt.Fprintf(out, "It keeps the changes up to cursor %d. New ones come after %d.\n", era.Last, era.Cursor)
	if len(l.Replicas) > 1 {
		fmt.Fprintf(out, "Move \"replica\" and any \"replica.corrupt\" out of the other replicas' data folders, and start them all.\n")
	}
}
