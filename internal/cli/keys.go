package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/spf13/cobra"

	"example.com/relay/internal/config"
	"example.com/relay/internal/directory"
	"example.com/relay/internal/local"
	"example.com/relay/protocol"
)

// A signing is the work of a command that needs offline keys.
type signing struct {
	safe, directory string
	listed          *directory.Register
}

func (s *signing) flags(cmd *cobra.Command) {
	cmd.PersistentFlags().StringVar(&s.safe, "identities", local.SafeFolder, "the `folder` of your offline keys")
	cmd.PersistentFlags().StringVar(&s.directory, "directory", local.DirectoryFile, "the `file` that holds, or will hold, your copy of the directory")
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

func (s *signing) open(firm string) (*directory.Draft, error) {
	return config.Safe(s.safe).Open(firm, s.listed.Firm(firm).Entry)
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
			return s.change(cmd, args[0], func(d *directory.Draft, node string, key protocol.PrivateKey) {
				if now := protocol.InstantOf(time.Now()); cmd.Flags().Changed("stolen") {
					d.Replace(node, key, now.Add(-stolen))
				} else {
					d.Change(node, key, now, grace)
				}
			})
		},
	}
	change.Flags().DurationVar(&grace, "grace", time.Minute, "how long the old key stays good for new payments")
	change.Flags().DurationVar(&stolen, "stolen", 0, "revoke the node's old keys at once, as stolen up to this `long` ago")
	cmd.AddCommand(change, &cobra.Command{
		Use: "sign FIRM", Short: "Sign the entry in your folder of offline keys, which you have edited, and print it", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if _, err := s.read(); err != nil {
				return err
			}
			d, err := s.open(args[0])
			if err != nil {
				return err
			}
			return s.print(cmd, d)
		},
	})
	return cmd
}

func (s *signing) change(cmd *cobra.Command, path string, edit func(*directory.Draft, string, protocol.PrivateKey)) error {
	c, err := config.Load(path)
	if err != nil {
		return err
	}
	s.listed = c.Network.Signed
	d, err := s.open(config.FirmOf(c.Name))
	if err != nil {
		return fmt.Errorf("only its firm's identity can change a node's key: %w", err)
	}
	if d.Node(c.Name) == nil {
		return fmt.Errorf("the entry in %s does not list %s", s.safe, c.Name)
	}
	time.Sleep(config.Safe(s.safe).Pause(d.Name))
	key := config.NewKey()
	edit(d, c.Name, key)
	if err := config.AddKey(c.Resolve(c.KeyFile), key); err != nil {
		return err
	}
	return s.print(cmd, d)
}
