package cli

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/relay/internal/config"
	"example.com/relay/internal/storage/segment"
	"example.com/relay/protocol"
)

func archiveCommand() *cobra.Command {
	group := &cobra.Command{Use: "archive", Short: "Check or move what a node has moved beyond its horizon", GroupID: GroupFirms, Args: cobra.NoArgs}
	group.RunE = func(cmd *cobra.Command, _ []string) error { return cmd.Help() } // Or a misspelt task would pass for success.
	group.AddCommand(verifyArchiveCommand(), moveArchiveCommand(), adoptArchiveCommand())
	return group
}

func verifyArchiveCommand() *cobra.Command {
	var want segment.Expected
	var trusted, ends []string
	var retention time.Duration
	var settings func() (config.Store, error)
	cmd := &cobra.Command{
		Use: "verify FOLDER|URL...", Short: "Check an archive, offline, against the identities that you trust",
		Long: `Read every file of an archive, and name the first that is changed, missing or out
of place. Name each folder to which parts of it have been moved, too. It writes
nothing, and for a folder it needs no configuration and no network.

An archive cannot show that its last volumes are missing, so it passes only with
--through. Give the cursor that its replica's status has as "archived", or 0 to
check only what is there.

For a notary's archive, trust each member of its committees. --after and --through
then take deadlines, as they are in the names of its files. Every committee must
reach --through. Give it as COMMITTEE=DEADLINE for one that ended sooner, and
to find that a committee is missing altogether.`,
		Example: "  relay archive verify kenya.a/data/archive /mnt/cold/kenya --trust kenya=5f0c... --through 81442",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, folders []string) error {
			for _, text := range trusted {
				var identity protocol.PublicKey
				if err := identity.UnmarshalText([]byte(text[strings.LastIndex(text, "=")+1:])); err != nil {
					return fmt.Errorf("--trust %s: an identity is 64 hex digits, as in the directory", text)
				}
				want.Trusted = append(want.Trusted, identity)
			}
			if retention > 0 {
				want.Shed = protocol.InstantOf(time.Now().Add(-retention))
			}
			through, err := parseThrough(ends, &want.Through)
			if err != nil {
				return err
			}
			store, err := settings()
			if err != nil {
				return err
			}
			disk, err := mountAll(cmd, store, folders)
			if err != nil {
				return err
			}
			closings, err := verifyClosings(disk, folders, want, through)
			if err != nil {
				return err
			}
			volumes := want
			if len(closings) > 0 {
				volumes.After, volumes.Through = 0, 0
			}
			found, err := segment.VerifyArchive(disk, folders, volumes)
			if err != nil {
				return err
			}
			if found.Volumes > 0 && (volumes.After != want.After || volumes.Through != want.Through) {
				return errors.New("--after and --through cannot be both cursors and deadlines: verify a ledger's archive and a notary's apart")
			}
			if found.Volumes == 0 && len(closings) > 0 && retention > 0 {
				return usageError{errors.New("--retention is for a ledger's archive, and this is a notary's")}
			}
			if len(ends) == 0 && (found.Volumes > 0 || len(closings) > 0) {
				return usageError{errors.New(`what is there is sound, but its end may be missing: give --through the cursor that the replica's status has as "archived", ` +
					`or a deadline that a notary's closings must reach, or 0 to check only what is there`)}
			}
			if printClosings(cmd.OutOrStdout(), closings); found.Volumes == 0 && len(closings) > 0 {
				return nil
			} else if found.Volumes == 0 {
				return errors.New("there is no archive there: name the folder that has the volumes or the closings")
			}
			out := cmd.OutOrStdout()
			fmt.Fprintf(out, "The archive of %s is sound. Its %d volumes have the cursors from %d to %d, and go from %s to %s.\n",
				found.Subject, found.Volumes, found.After+1, found.Last, stamp(found.Earliest), stamp(found.Latest))
			if found.Chains > 1 {
				fmt.Fprintf(out, "They form %d chains, as they do when they come from several replicas.\n", found.Chains)
			}
			return nil
		},
	}
	settings = storeFlag(cmd)
	cmd.Flags().StringArrayVar(&trusted, "trust", nil, "an `identity` that may have signed it, alone or as NAME=IDENTITY; give it once for each")
	cmd.Flags().Uint64Var(&want.After, "after", 0, "the `cursor` up to which volumes are not expected to be here")
	cmd.Flags().StringArrayVar(&ends, "through", nil, "a `cursor` that the volumes must reach, or a deadline that closings must, alone or as COMMITTEE=DEADLINE")
	cmd.Flags().DurationVar(&retention, "retention", 0, "the ledger's retention, beyond which evidence is not expected to be here")
	restrict(cmd, "retention", "cannot be negative", func([]string) bool { return retention >= 0 })
	_ = cmd.MarkFlagRequired("trust")
	return cmd
}

// parseThrough returns the values of --through that name a committee, and raises usual to any that does not.
func parseThrough(values []string, usual *uint64) (map[protocol.CommitteeID]protocol.Instant, error) {
	own := map[protocol.CommitteeID]protocol.Instant{}
	for _, text := range values {
		var id protocol.CommitteeID
		at := strings.LastIndex(text, "=")
		end, err := strconv.ParseUint(text[at+1:], 10, 63)
		switch {
		case err != nil, at >= 0 && id.UnmarshalText([]byte(text[:at])) != nil:
			return nil, &ExitError{2, fmt.Errorf("--through %s: give a number, or a committee's whole ID, = and a number", text)}
		case at >= 0:
			own[id] = max(own[id], protocol.Instant(end))
		default:
			*usual = max(*usual, end)
		}
	}
	return own, nil
}
