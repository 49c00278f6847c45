package cli

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/native/archive"
	"example.com/relay/internal/notary"
	"example.com/relay/internal/storage/backup"
	"example.com/relay/internal/storage/files"
	"example.com/relay/internal/storage/objects"
	"example.com/relay/internal/storage/segment"
	"example.com/relay/protocol"
)

// This file lets commands take a store's URL where they take a folder.

// storeFlag gives a command that has no CONFIG a way to name one, and returns what reads its store's settings.
func storeFlag(cmd *cobra.Command) func() (config.Store, error) {
	path := cmd.Flags().String("config", "", "a node's `file`, whose [store] says how to reach a URL; without it the AWS_ variables do")
	return func() (config.Store, error) {
		if *path == "" {
			return config.Store{}, nil
		}
		c, err := config.ReadSettings(*path)
		return c.StoreSettings(), err
	}
}

// mountAll returns a disk on which each of some places can be read, and mends their spelling to suit.
func mountAll(cmd *cobra.Command, settings config.Store, places []string) (disk vfs.FS, _ error) {
	disk = vfs.Default
	for i, place := range places {
		if config.IsStore(place) {
			store, err := objects.Open(cmd.Context(), place, settings, vfs.Default)
			if err != nil {
				return nil, err
			}
			disk, places[i] = objects.NewMount(disk, store), store.URL()
		}
	}
	return disk, nil
}

// fetchBackup returns a folder that has a ledger's backup. If it is given a URL, it makes one within another, which done removes.
func fetchBackup(cmd *cobra.Command, settings config.Store, place, within string) (folder string, done func(), err error) {
	if !config.IsStore(place) {
		folder, err = backup.Find(place)
		return folder, func() {}, err
	}
	store, err := objects.Open(cmd.Context(), place, settings, vfs.Default)
	if err == nil {
		err = files.MakeDir(vfs.Default, within)
	}
	if err == nil {
		folder, err = os.MkdirTemp(within, "fetched-backup-")
	}
	if err != nil {
		return "", nil, err
	}
	done = func() { _ = os.RemoveAll(folder) } // It is only a copy.
	if err = backup.Fetch(store, folder); err != nil {
		done()
	}
	return folder, done, err
}

// takeBackup makes one in a store count only once the archive, if that is in a store too, has all that has left the replica.
func takeBackup(cmd *cobra.Command, c *config.Node, place string) (backup.Result, error) {
	if !config.IsStore(place) {
		return backup.Take(c, place)
	}
	store, err := objects.Open(cmd.Context(), place, c.StoreSettings(), vfs.Default)
	archived, unopened := objects.OpenArchive(cmd.Context(), c, vfs.Default)
	if err = errors.Join(err, unopened); err != nil {
		return backup.Result{}, err
	}
	return backup.Send(c, store, func(copied archive.View) error {
		if archived == nil {
			return nil
		}
		return moveOf(c, c.ArchiveFolder(), archived, false).StoreBehind(copied)
	})
}

func moveOf(c *config.Node, folder string, to objects.Store, deletes bool) archive.Move {
	signer := segment.Signer{Firm: c.Self().Firm, Key: c.Key}
	if signer.Firm == nil {
		signer.Firm = new(protocol.Entry)
	}
	return archive.Move{Disk: vfs.Default, Folder: folder, Ledger: c.Self().Ledger, Signer: signer, Store: to, Deletes: deletes}
}

func moveArchiveCommand() *cobra.Command {
	return &cobra.Command{
		Use: "move CONFIG FOLDER...", Short: "Move an existing archive to the store that a node's settings name",
		Long: `Check each volume or closing in the folders, copy it to the s3:// URL that is the
node's archive, and read it back. It is then deleted from its folder, if the settings
have only_copy and the store keeps versions. Run it as the node's user. The node may
be running, and finds what has come within a few minutes. It is safe to repeat.

A node moves what is in its own data folder by itself. If replicas share a store, move
their archives one after another, and it then has each record about once.`,
		Example: "  relay archive move kenya.a/node.toml /mnt/cold/kenya.a",
		Args:    cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, err := config.Load(args[0])
			if err != nil {
				return err
			}
			store, err := objects.OpenArchive(cmd.Context(), c, vfs.Default)
			if err != nil {
				return err
			} else if store == nil {
				return fmt.Errorf("the archive of %s is not in a store: set it to an s3:// URL first", args[0])
			}
			yieldCPU()
			deletes := c.StoreSettings().OnlyCopy
			for _, folder := range args[1:] {
				stored, what := 0, "volume"
				if c.Self().Role == config.Notary {
					stored, err = notary.MoveArchive(c, vfs.Default, folder, store)
					what = "closing"
				} else {
					stored, err = moveOf(c, folder, store, deletes).Run()
				}
				if err != nil {
					return fmt.Errorf("after %s: %w", count(stored, what, what+"s"), err)
				}
				fate := map[bool]string{true: "They are no longer in", false: "Nothing was deleted from"}[deletes]
				fmt.Fprintf(cmd.OutOrStdout(), "%s has %s more, which were read back. %s %s.\n", store.URL(), count(stored, what, what+"s"), fate, folder)
			}
			return nil
		},
	}
}

// naming has an error speak of a URL, and not of the folder into which that was fetched.
func naming(err error, folder, place string) error {
	if err == nil || !config.IsStore(place) {
		return err
	}
	return errors.New(strings.ReplaceAll(err.Error(), folder, place))
}
