package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"example.com/relay/internal/config"
	"example.com/relay/internal/directory"
	"example.com/relay/internal/local"
	"example.com/relay/internal/storage/files"
	"example.com/relay/protocol"
)

// A signing is the work of a command that needs offline keys.
type signing struct {
	safe, directory string
	node            string // The configuration of a node that may know better than the directory's file.
	listed          *directory.Register
	heard           []protocol.Entry // By nodes, which may have been stolen.
	refused         []protocol.Entry // By their reloads.
	revokes         bool
	doubt           error // Why a change that has been written may not be what its firm meant.
}

const aboutConfig = "also follow the firm's entry as the node configured in this `file` has it"

func (s *signing) flags(cmd *cobra.Command) {
	cmd.PersistentFlags().StringVar(&s.safe, "identities", local.SafeFolder, "the `folder` of your offline keys")
	cmd.PersistentFlags().StringVar(&s.directory, "directory", local.DirectoryFile, "the `file` that holds, or will hold, your copy of the directory")
}

const notTheNodes = "is not the file that the node's configuration names, and only that one is read"

// isDirectoryOf leaves it to the command to say that a configuration cannot be read.
func isDirectoryOf(node, path string) bool {
	settings, err := config.ReadSettings(node)
	if err != nil {
		return true
	}
	own, _ := os.Stat(settings.Resolve(settings.Directory))
	given, _ := os.Stat(path)
	return os.SameFile(own, given)
}

// read takes a directory that does not exist for an empty one.
func (s *signing) read() (*config.Directory, error) {
	d, err := config.ReadDirectory(s.directory)
	if errors.Is(err, fs.ErrNotExist) {
		d, err = config.DirectoryOf(directory.New(protocol.PublicKey{}, nil)), nil
	}
	if err == nil {
		s.listed = d.Signed
	}
	return d, err
}

// hear adds what a node has of the directory. What its reloads have refused may have been given up
// long ago, so that counts only for a command that mends: it must hold up no routine change.
func (s *signing) hear(node string, mends bool) error {
	if node == "" {
		return nil
	}
	settings, err := config.ReadSettings(node)
	if err != nil {
		return err
	}
	filed, remembered, err := settings.Copies()
	if err == nil {
		slices.Reverse(remembered.Entries) // The last counts most, and that must be the node's own entry and not a rival.
		s.heard = slices.Concat(s.heard, filed.Entries, remembered.Entries)
	}
	if err != nil || !mends {
		return err
	}
	refused, err := settings.Refused()
	if s.refused = append(s.refused, refused...); err != nil && s.revokes {
		slog.Warn("a revocation cannot wait, so it goes on without the entries that the node's reloads have refused", "cause", err)
		return nil
	}
	return err
}

// open starts a firm's next entry. The caller must have its turn at the safe until that is signed.
func (s *signing) open(firm string) (*directory.Draft, error) {
	var published []*protocol.Entry
	for _, e := range slices.Backward(s.listed.Signed(firm)) {
		published = append(published, &e)
	}
	for i := range s.heard {
		if s.heard[i].Name == firm {
			published = append(published, &s.heard[i])
		}
	}
	d, err := config.Safe(s.safe).Open(firm, published...)
	for i := 0; err == nil && i < len(s.refused); i++ {
		// It may never have been in force, so it can raise a dispute, but it lists and revokes nothing.
		if e := &s.refused[i]; e.Name == firm && directory.SignedBy(e, d.Identity) {
			d.Doubt([]*protocol.Entry{e})
		}
	}
	return d, err
}

// print signs drafts, and prints them as a firm hands them over.
func (s *signing) print(cmd *cobra.Command, drafts ...*directory.Draft) error {
	file := config.Entries{Format: config.Format}
	for _, d := range drafts {
		e, err := config.Safe(s.safe).Sign(d, s.listed.Firm(d.Name).Entry)
		if err != nil {
			return err
		}
		file.Entries = append(file.Entries, e)
	}
	return (&session{out: cmd.OutOrStdout()}).printJSON(&file)
}

func keysCommand() *cobra.Command {
	var s signing
	cmd := &cobra.Command{
		Use: "keys", Short: "Change or revoke a node's key, or sign a changed entry", GroupID: GroupFirms,
		Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	s.flags(cmd)
	var grace, stolen time.Duration
	change := &cobra.Command{
		Use: "change CONFIG", Short: "Give a node a new key, and print its firm's new entry", Args: cobra.ExactArgs(1),
		Long: `Add a new key to a node's key file, and print its firm's new entry. Add that to
the node's directory, and reload the node: the others hear from it.`,
		Example: "  relay keys change accra/node.toml --stolen 24h >accra.json",
		RunE: func(cmd *cobra.Command, args []string) error {
			return s.change(cmd, args[0], func(d *directory.Draft, c *config.Node, key protocol.PrivateKey) {
				if now := protocol.InstantOf(time.Now()); cmd.Flags().Changed("stolen") {
					d.RevokeFile(c.Held(), now.Add(-stolen))
					d.ReplaceAt(c.Name, key, now.Add(-stolen), now)
					config.Safe(s.safe).RevokeRivals(d, c.Name)
				} else {
					d.Change(c.Name, key, now, grace)
				}
			})
		},
	}
	change.Flags().DurationVar(&grace, "grace", time.Minute, "how long the old key stays good for new payments")
	change.Flags().DurationVar(&stolen, "stolen", 0, "revoke the node's old keys at once, as stolen up to this `long` ago")
	change.Flags().StringVar(&s.node, "config", "", aboutConfig)
	change.MarkFlagsMutuallyExclusive("grace", "stolen")
	restrict(change, "directory", notTheNodes, func(args []string) bool { return isDirectoryOf(args[0], s.directory) })
	sign := &cobra.Command{
		Use: "sign FIRM", Short: "Sign the entry in your folder of offline keys, which you have edited, and print it", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			defer files.TakeTurn(s.safe)()
			if _, err := s.read(); err != nil {
				return err
			}
			if err := s.hear(s.node, true); err != nil {
				return err
			}
			d, err := s.open(args[0])
			if err != nil {
				return err
			}
			return s.print(cmd, d)
		},
	}
	sign.Flags().StringVar(&s.node, "config", "", aboutConfig)
	cmd.AddCommand(change, sign)
	return cmd
}

func (s *signing) change(cmd *cobra.Command, path string, edit func(*directory.Draft, *config.Node, protocol.PrivateKey)) error {
	defer files.TakeTurn(s.safe)()
	c, unfit := config.Load(path)
	if unfit != nil && cmd.Flags().Changed("stolen") {
		c = config.LoadDisplaced(path) // A dispute may have listed the other branch's key, and this is how to settle that.
	}
	if c == nil {
		return unfit
	}
	// The pause comes before the entry is read, or an edit that was saved during it would be lost.
	time.Sleep(config.Safe(s.safe).Pause(config.FirmOf(c.Name)))
	s.listed, s.revokes = c.Network.Signed, cmd.Flags().Changed("stolen")
	if err := errors.Join(s.hear(s.node, s.revokes), s.hear(path, s.revokes)); err != nil {
		return err
	}
	d, err := s.open(config.FirmOf(c.Name))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("only its firm's identity can change a node's key: %w", err)
	} else if err != nil {
		return err
	}
	if d.Node(c.Name) == nil {
		return fmt.Errorf("the entry in %s does not list %s", s.safe, c.Name)
	}
	if unfit != nil && (!slices.Contains(d.Disputed, c.Name) || d.Revoked(c.Key.Public().Key())) {
		return unfit // It has been replaced, and must not shut its successor out.
	}
	key := config.NewKey()
	edit(d, c, key)
	if err := config.AddKey(c.Resolve(c.KeyFile), key); err != nil {
		return err
	}
	return s.print(cmd, d)
}
