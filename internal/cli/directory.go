package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"example.com/relay/internal/config"
	"example.com/relay/internal/directory"
	"example.com/relay/internal/storage/files"
	"example.com/relay/protocol"
)

func directoryCommand() *cobra.Command {
	var s signing
	var asJSON bool
	cmd := &cobra.Command{
		Use: "directory", Short: "List the directory's members and their identities, or add and remove firms", GroupID: GroupFirms, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			network, err := s.known()
			if err != nil {
				return err
			}
			if asJSON {
				return (&session{out: cmd.OutOrStdout()}).printJSON(network)
			}
			table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
			for _, m := range network.Members {
				if m.For == "" {
					fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", m.Name, m.Role, m.Identity(), m.Address)
				}
				if m.Standby != "" {
					fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", config.SecondOf(m.Name), m.Role, m.Identity(), m.Standby)
				}
			}
			return table.Flush()
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	cmd.PersistentFlags().StringVar(&s.node, "config", "", "list, expel from, or check new entries against the members that the node configured in this `file` knows of")
	s.flags(cmd)
	forbid(cmd, "identities", "has no use in a listing, which needs no key")
	restrict(cmd, "directory", notTheNodes, func([]string) bool { return s.node == "" || isDirectoryOf(s.node, s.directory) })
	cmd.AddCommand(&cobra.Command{
		Use: "add ENTRY...", Short: "Add firms' signed entries; a new firm takes the keeper's key", Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error { return s.edit(cmd, paths, s.add) },
	}, &cobra.Command{
		Use: "remove FIRM...", Short: "Expel firms, with the keeper's key", Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, names []string) error { return s.edit(cmd, names, s.remove) },
	}, pinCommand(&s.directory))
	return cmd
}

// known is the directory in the file, or as a node has it. A node also knows the firms that a stolen keeper's key has admitted.
func (s *signing) known() (*config.Directory, error) {
	if s.node == "" {
		return config.ReadDirectory(s.directory)
	}
	settings, err := config.ReadSettings(s.node)
	if err != nil {
		return nil, err
	}
	return settings.ReadNetwork()
}

func (s *signing) edit(cmd *cobra.Command, args []string, change func([]string) (*protocol.Directory, error)) error {
	target, _ := filepath.EvalSymlinks(s.directory) // It is a link's target that is replaced. A new directory has none.
	defer files.TakeTurn(filepath.Dir(cmp.Or(target, s.directory)))()
	if _, err := s.read(); err != nil {
		return err
	}
	news, err := change(args)
	var next *directory.Register
	if err == nil {
		next, err = s.listed.With(news, directory.Editor)
	}
	if err != nil {
		return fmt.Errorf("%s is unchanged: %w", s.directory, err)
	}
	if err = config.WriteDirectory(s.directory, next); err == nil {
		fmt.Fprintf(cmd.OutOrStdout(), "%s has %d members.\n", s.directory, len(config.DirectoryOf(next).Members))
	}
	return cmp.Or(err, s.doubt)
}

// keeper returns the key of the directory's keeper. Whoever starts a directory becomes that.
func (s *signing) keeper() (protocol.PrivateKey, error) {
	safe := config.Safe(s.safe)
	key, err := safe.Keeper()
	if s.listed.Keeper == (protocol.PublicKey{}) {
		if errors.Is(err, fs.ErrNotExist) {
			key = config.NewKey()
			err = safe.PutKeeper(key)
		}
		if err == nil {
			s.listed = directory.New(key.Public(), nil)
		}
	}
	if err != nil {
		return key, fmt.Errorf("only the directory's keeper can admit or expel a firm: %w", err)
	}
	return key, nil
}

func (s *signing) add(paths []string) (*protocol.Directory, error) {
	if err := s.hear(s.node, false); err != nil {
		return nil, err
	}
	news := new(protocol.Directory)
	for _, path := range paths {
		file, err := config.ReadEntries(path)
		if err != nil {
			return nil, err
		}
		news.Admissions, news.Entries = append(news.Admissions, file.Admissions...), append(news.Entries, file.Entries...)
		if file.Keeper != (protocol.PublicKey{}) {
			continue // It is a directory, and has its own admissions.
		}
		for _, e := range file.Entries {
			others := []*protocol.Entry{s.listed.Firm(e.Name).Entry}
			for i := range news.Entries {
				others = append(others, &news.Entries[i])
			}
			for i := range s.heard { // An entry of an earlier release does not say whose a revoked key was, and these may.
				if directory.SignedBy(&s.heard[i], e.Identity) {
					others = append(others, &s.heard[i])
				}
			}
			if directory.Contradicts(&e, others) {
				return nil, fmt.Errorf("%s contradicts another entry of %s, so one was made from an old copy: "+
					`the firm must run "relay keys sign %[2]s" where its directory has the other`, path, e.Name)
			}
			if directory.MayContradict(&e, others) {
				s.doubt = fmt.Errorf("the later of %s and another entry of %s stands, with its revocations, but they do not show whether one was made from an old copy: "+
					`the firm must run "relay keys sign %[2]s" with the --config of a node that has kept running`, path, e.Name)
			}
			if a := s.listed.Firm(e.Name).Admission; a != nil && a.Admitted && a.Identity == e.Identity {
				continue
			}
			for _, a := range append(s.listed.All().Admissions, news.Admissions...) {
				if a.Identity == e.Identity && a.Name != e.Name {
					return nil, fmt.Errorf("%q has the identity of %q: each firm needs its own", e.Name, a.Name)
				}
				if protocol.Alike(a.Name, e.Name) {
					return nil, fmt.Errorf("%q can be mistaken for %q, which the directory has: the firm must choose another name", e.Name, a.Name)
				}
			}
			keeper, err := s.keeper()
			if err != nil {
				return nil, err
			}
			news.Admissions = append(news.Admissions, s.listed.Admission(keeper, e.Name, e.Identity, true))
		}
	}
	return news, nil
}

func (s *signing) remove(names []string) (*protocol.Directory, error) {
	known, err := s.known()
	if err != nil {
		return nil, err
	}
	news := new(protocol.Directory)
	for _, name := range names {
		held := known.Signed.Firm(name).Admission
		if held == nil || !held.Admitted {
			return nil, fmt.Errorf(`%s is not a firm that is listed: to remove a replica, use "relay ledger replicas"`, name)
		}
		keeper, err := s.keeper()
		if err != nil {
			return nil, err
		}
		expulsion := s.listed.Admission(keeper, name, held.Identity, false)
		if later := known.Signed.Admission(keeper, name, held.Identity, false); known.Signed.Keeper == s.listed.Keeper && later.Serial > expulsion.Serial {
			expulsion = later
		}
		news.Admissions = append(news.Admissions, expulsion)
	}
	return news, nil
}

func pinCommand(path *string) *cobra.Command {
	var f int
	cmd := &cobra.Command{
		Use: "pin FILE NOTARY...", Short: "Write the identities of some notaries and of every wallet, for \"relay verify --trust\"",
		Long: `Write the identities of some notaries and of every wallet, for "relay verify --trust".
If FILE is there already, it keeps the wallets that have left the directory, and those of the named notaries that have.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			network, err := config.ReadDirectory(*path)
			if err != nil {
				return err
			}
			old := new(config.Verifier)
			if file, err := os.Stat(args[0]); err != nil && !errors.Is(err, os.ErrNotExist) {
				return err
			} else if err == nil && file.Mode().IsRegular() {
				if old, err = config.ReadVerifier(args[0]); err != nil {
					return fmt.Errorf("%s is unchanged, so mend it or remove it: %w", args[0], err)
				}
			}
			v, err := network.Repin(old, f, args[1:])
			if err != nil {
				return err
			}
			for _, name := range slices.Sorted(maps.Keys(old.Trust.Notaries)) {
				if identity := old.Trust.Notaries[name]; v.Trust.Notaries[name] != identity {
					fmt.Fprintf(cmd.ErrOrStderr(), "warning: %s no longer trusts %s as %s, so receipts from its committees will not verify\n", args[0], identity, name)
				}
			}
			for _, id := range slices.Sorted(maps.Keys(old.Ledgers)) {
				if was, now := old.Ledgers[id], v.Ledgers[id]; now != was {
					fmt.Fprintf(cmd.ErrOrStderr(), "warning: %s now trusts %s (%s, scale %d) for ledger %s, and no longer %s (%s, scale %d), so its earlier receipts may not verify\n",
						args[0], now.Wallet, now.Asset, now.Scale, id, was.Wallet, was.Asset, was.Scale)
				}
			}
			return v.Write(args[0])
		},
	}
	cmd.Flags().IntVar(&f, "f", config.DefaultF, aboutF)
	for _, flag := range []string{"identities", "config"} {
		forbid(cmd, flag, "has no use here, since only --directory is read")
	}
	return cmd
}
