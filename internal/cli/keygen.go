package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/url"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"example.com/relay/internal/config"
	"example.com/relay/internal/directory"
	"example.com/relay/internal/local"
	"example.com/relay/internal/storage/files"
	"example.com/relay/protocol"
)

const aboutF = "how many faulty members a committee must tolerate; with 0, one notary can decide alone"

// A starter is a new member of some firm's own: its files, and its public entry.
type starter struct {
	signing
	folder, address, asset   string
	replace, spare, follower bool
	site                     string
	scale, f                 int
	trust                    []string
	given                    func(flag string) bool

	file   config.File
	member protocol.Node
	role   config.Role
	first  *config.Node // Its partner, if it is a second node.
}

func keygenCommand() *cobra.Command {
	var s starter
	cmd := &cobra.Command{
		Use: "keygen KIND NAME", Short: "Make a member's key and configuration, and print its public entry", GroupID: GroupFirms,
		Long: `Make a member's key, tokens and commented node.toml in a new folder, and print
its firm's signed entry, to hand to whoever keeps the directory. A new firm also
gets an identity, in the folder of offline keys. Nothing secret is printed.

KIND and NAME are one of:
  operator  LEDGER/operator   with --asset; make this first, for it founds the ledger's firm
  ledger    LEDGER/ANY        one replica
  wallet    LEDGER/wallet
  notary    NAME
  connector NAME
  standby   CONNECTOR/2 or LEDGER/wallet/2, with the --config of its first node: a second node, which takes over
  standby   CONNECTOR/standby: one that only claims, with a key that cannot spend

A node takes the port of --address for its peers, and the next one, on loopback,
for its operator. A wallet takes the one after that for its API. A standby that
only claims has no peers that call it, and takes only the operator's.`,
		Example: "  relay keygen notary accra --address accra.example:7000 > accra.json",
		Args:    cobra.ExactArgs(2), ValidArgs: []string{"operator", "ledger", "wallet", "notary", "connector", "standby"},
		RunE: func(cmd *cobra.Command, args []string) error {
			s.folder = cmp.Or(s.folder, strings.ReplaceAll(args[1], "/", "."))
			network, err := s.read()
			if err != nil {
				return err
			}
			plan, write := s.plan, s.write
			if isSecond(args[0], args[1]) {
				plan, write = s.planSecond, s.writeSecond
			}
			if err := plan(args[0], args[1], network); err != nil {
				return &ExitError{2, err}
			}
			s.revokes = s.replace
			if err := errors.Join(s.hear(s.node, s.revokes), files.MakeDir(vfs.Default, s.safe)); err != nil {
				return err
			}
			defer files.TakeTurn(s.safe)()
			drafts, err := write()
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.ErrOrStderr(), "Wrote %s, and its key. Read it before you start the node.\n",
				filepath.Join(s.folder, local.ConfigFile))
			if d := drafts[len(drafts)-1]; args[0] == "operator" && d.Abilities != nil {
				fmt.Fprintf(cmd.ErrOrStderr(), "Its ledger has %d decimal places for good, so rates and the API count in units of %s.\n",
					d.Abilities.Scale, currency{Asset: d.Abilities.Asset, Scale: d.Abilities.Scale}.format(1))
			}
			return s.print(cmd, drafts...)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&s.address, "address", "", "the `host:port` at which other nodes will reach it")
	flags.StringVar(&s.folder, "folder", "", "the `folder` to make (default: NAME, with a dot for its slash)")
	s.flags(cmd)
	// --replace lets a firm carry on when a node's key file is lost; there is no gain to measure. It is off because it revokes
	// that node's keys for good. Turn it on only when the files cannot be had. See journal/identity.md.
	flags.BoolVar(&s.replace, "replace", false, "take the place of a node whose files are lost, and revoke its keys")
	flags.BoolVar(&s.spare, "spare", false, "list the replica as a spare, which votes in place of one that falls silent")
	flags.BoolVar(&s.follower, "follower", false, "list the replica as a follower, which keeps a copy and never votes")
	cmd.MarkFlagsMutuallyExclusive("spare", "follower")
	flags.StringVar(&s.site, "site", "", "the `name` of the replica's data centre or region; no site should have a majority of the voters")
	flags.StringVar(&s.node, "config", "", aboutConfig+"; a replica takes that one's [ledger] settings too")
	flags.StringSliceVar(&s.trust, "trust", nil,
		"the `notaries` that a wallet or connector trusts, or that a lone replica asks for the time; their identities are copied from the directory")
	flags.IntVar(&s.f, "f", config.DefaultF, aboutF)
	flags.StringVar(&s.asset, "asset", "", "the ledger's currency, such as KES")
	flags.IntVar(&s.scale, "scale", 0, "the ledger's decimal places, which can never be changed (default: the currency's own, if those are sure)")
	s.given = flags.Changed
	only := func(flag string, kinds ...string) {
		restrict(cmd, flag, "is only for: "+strings.Join(kinds, ", "), func(args []string) bool { return slices.Contains(kinds, args[0]) })
	}
	only("asset", "operator")
	only("scale", "operator")
	only("trust", "ledger", "wallet", "connector")
	restrict(cmd, "f", "goes with --trust", func([]string) bool { return len(s.trust) > 0 })
	restrict(cmd, "address", "is not for an operator, which runs no node", func(args []string) bool { return args[0] != "operator" })
	for _, flag := range []string{"replace", "spare", "follower", "site"} {
		restrict(cmd, flag, "is not for a second node", func(args []string) bool { return !isSecond(args[0], args[1]) })
	}
	return cmd
}

func isSecond(kind, name string) bool {
	return kind == "standby" && strings.HasSuffix(name, directory.Second)
}

// plan decides everything but the key, so that a mistake leaves no files behind.
func (s *starter) plan(kind, name string, network *config.Directory) (err error) {
	owner, part, _ := strings.Cut(name, "/")
	s.member.Name, s.role = name, config.Role(kind)
	s.file = config.File{Format: config.Format, Name: name, KeyFile: local.KeyFile, Data: local.DataFolder}
	want := owner + "/" + kind
	switch kind {
	case "operator":
		s.role = config.Client
		if s.asset == "" || s.scale < 0 || s.scale > directory.MaxScale {
			return fmt.Errorf("say what the ledger holds, with 0 to %d decimal places, as in --asset KES --scale 2", directory.MaxScale)
		}
	case "ledger":
		s.file.Ledger, want = new(config.LedgerSettings), owner+"/"+cmp.Or(part, "0")
	case "wallet":
		s.file.Wallet = &config.WalletSettings{
			TokenFile: local.TokenFile, MaxLock: config.Duration{Duration: config.DefaultMaxLock},
		}
	case "notary":
		s.file.Notary, want = config.NewNotarySettings(), owner
	case "connector":
		want = owner
	case "standby":
		s.role = config.Client
	default:
		return fmt.Errorf("%q is not operator, ledger, wallet, notary, connector or standby", kind)
	}
	if !protocol.ValidName(owner) || part != "" && !protocol.ValidName(part) {
		return fmt.Errorf("%q must be made of letters, digits, - and _", name)
	} else if name != want {
		return fmt.Errorf("name it %s", want)
	}
	if kind != "ledger" && (s.spare || s.follower || s.site != "") {
		return errors.New("only a ledger's replica can be a spare or a follower, or have a site")
	} else if err := checkSite(s.site); s.site != "" && err != nil {
		return err
	}
	if kind == "ledger" && s.node != "" {
		if other, err := config.ReadSettings(s.node); err == nil && other.Ledger != nil && config.FirmOf(other.Name) == owner {
			s.file.Ledger = other.Ledger
		}
	}
	if kind == "connector" || kind == "standby" {
		s.file.Connector = config.NewConnectorSettings(5 * time.Second)
	}
	if kind != "operator" {
		err = s.place()
	}
	if err == nil && (kind == "connector" || kind == "wallet" || kind == "ledger" && len(s.trust) > 0) {
		s.file.Trust, err = network.Pin(s.f, s.trust)
	}
	return errors.Join(err, s.locate())
}

func (s *starter) place() error {
	host, text, _ := net.SplitHostPort(s.address)
	port, err := strconv.Atoi(text)
	if err != nil || host == "" || port < 1 || port > 65533 {
		return errors.New("say where it will run, as in --address node.example:7000")
	}
	at := func(host string, offset int) string { return net.JoinHostPort(host, strconv.Itoa(port+offset)) }
	s.file.Admin = &config.Admin{Listen: at("127.0.0.1", 1), TokenFile: local.AdminTokenFile}
	if s.role == config.Client {
		return nil
	}
	bind, scheme := "", "https://" // A public name may not be an address of the machine's own.
	if config.Loopback(host) {
		bind, scheme = host, "http://"
	}
	s.member.Address, s.file.Listen = s.address, at(bind, 0)
	if s.file.Wallet != nil {
		// Until it has a certificate, its tokens must not cross a network.
		s.file.Wallet.Listen, s.member.API = at("127.0.0.1", 2), scheme+at(host, 2)
	}
	return nil
}

// locate names the directory as the new folder sees it.
func (s *starter) locate() error {
	s.file.Directory = s.directory
	if filepath.IsAbs(s.directory) {
		return nil
	}
	from, err := filepath.Abs(s.folder)
	if err == nil {
		to, _ := filepath.Abs(s.directory) // It could fail only as the other would.
		s.file.Directory, err = filepath.Rel(from, to)
	}
	return err
}

// firstBounds are what a new ledger publishes, until its operator edits its entry.
var firstBounds = protocol.Bounds{Message: 250 * time.Millisecond, Commit: 500 * time.Millisecond, Failover: 1500 * time.Millisecond, Skew: 100 * time.Millisecond}

// draft returns the next entry of the node's firm, which it founds if need be.
func (s *starter) draft() (*directory.Draft, error) {
	firm := config.FirmOf(s.member.Name)
	d, err := s.open(firm)
	switch {
	case err == nil && s.member.Name == local.Operator(firm) && d.Abilities != nil && (s.asset != d.Abilities.Asset || s.given("scale") && s.scale != d.Abilities.Scale):
		return nil, fmt.Errorf("%s holds %s with %d decimal places, and that cannot be changed: another asset or scale needs a new ledger", firm, d.Abilities.Asset, d.Abilities.Scale)
	case !errors.Is(err, fs.ErrNotExist):
		return d, err
	case s.listed.Firm(firm).Admission != nil:
		return nil, fmt.Errorf("the name %s is taken, and only its identity can sign for it: %w", firm, err)
	case s.role == config.Replica:
		return nil, fmt.Errorf("first found the ledger, with \"relay keygen operator %s\"", local.Operator(firm))
	case s.member.Name == local.Operator(firm):
		if scale, sure := config.UsualScale(s.asset); sure && !s.given("scale") {
			s.scale = scale
		} else if !s.given("scale") {
			return nil, usageError{fmt.Errorf("say how many decimal places %s has, as in --scale 2: that can never be changed", s.asset)}
		}
		abilities := directory.NewAbilities(s.asset, s.scale, firstBounds)
		return directory.Edit(protocol.Entry{Name: firm, Role: protocol.LedgerRole, Abilities: abilities}, config.NewKey()), nil
	}
	return directory.Edit(protocol.Entry{Name: firm, Role: s.role.OfFirm()}, config.NewKey()), nil
}

// partner has a new wallet name its ledger. If the ledger's identity is at hand, it returns a draft that names the wallet in turn.
func (s *starter) partner(wallet *directory.Draft) ([]*directory.Draft, error) {
	id, _, _ := strings.Cut(wallet.Name, "/")
	ledger, err := s.open(id)
	if listed := s.listed.Firm(id).Entry; errors.Is(err, fs.ErrNotExist) && listed != nil {
		wallet.Partner = &listed.Identity
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("a wallet needs its ledger in the directory, or that ledger's identity: %w", err)
	}
	ledger.Partner, wallet.Partner = &wallet.Identity, &ledger.Identity
	return []*directory.Draft{ledger}, nil
}

// ownAPI reports whether an operator chose a wallet's URL. This program writes only plain ones, on the node's own host.
func ownAPI(n *protocol.Node) bool {
	host, _, _ := net.SplitHostPort(n.Address)
	api, err := url.Parse(n.API)
	return n.API != "" && (err != nil || api.Scheme != "http" || api.Hostname() != host)
}

func (s *starter) checkFolder() error {
	if present, err := files.List(vfs.Default, s.folder); err != nil {
		return err
	} else if len(present) > 0 {
		return fmt.Errorf("%s is not empty, and a key is never written over: choose another --folder", s.folder)
	}
	return nil
}

// write makes the node's files, once it knows that the drafts that it returns are good.
func (s *starter) write() (drafts []*directory.Draft, err error) {
	if err := s.checkFolder(); err != nil {
		return nil, err
	}
	d, err := s.draft()
	if err == nil && s.role == config.Wallet && d.Partner == nil {
		drafts, err = s.partner(d)
	}
	if err != nil {
		return nil, err
	}
	key := config.NewKey()
	var lost []protocol.PublicKey
	if s.role == config.Wallet {
		lost = directory.SigningKeys(&d.Entry)
	}
	switch old := d.Node(s.member.Name); {
	case old == nil && s.replace:
		return nil, fmt.Errorf("the entry of %s lists no %s, so --replace would revoke nothing: check the name, or leave that out for a new node. "+
			"If your identities are from a backup, give the --config of a node that has kept running", d.Name, s.member.Name)
	case old == nil:
		d.Add(s.member, key)
	case !s.replace:
		return nil, fmt.Errorf("%s already has a key: if this is its successor, add --replace", s.member.Name)
	default:
		if ownAPI(old) {
			slog.Warn("the entry keeps the api that you gave it: set the wallet up to serve that, or edit the entry", "api", old.API)
		} else {
			old.API = s.member.API
		}
		old.Address = s.member.Address
		d.Replace(s.member.Name, key, protocol.InstantOf(time.Now()))
	}
	if s.site != "" || s.replace { // A successor may be elsewhere.
		d.SetSite(s.member.Name, s.site)
	}
	if s.spare {
		d.SetDuty(s.member.Name, directory.Spare)
	} else if s.follower {
		d.SetDuty(s.member.Name, directory.Follower)
	}
	drafts = append(drafts, d)
	for _, d := range drafts {
		trial := directory.Edit(d.Entry, d.Signer()).Sign()
		if err := directory.CheckNext(&trial, s.listed.Firm(d.Name).Entry); err != nil {
			return nil, err
		}
	}
	if err := files.MakeDir(vfs.Default, s.folder); err != nil {
		return nil, err
	}
	listed := s.listed.Firm(d.Name).Entry
	founded := func(e protocol.Entry) bool { return e.Name == d.Name && len(directory.Voters(&e)) > 0 }
	founds := s.role == config.Replica && (listed == nil || !founded(*listed)) && !slices.ContainsFunc(s.heard, founded)
	if (s.role == config.Notary || founds) && !s.replace {
		data := filepath.Join(s.folder, s.file.Data)
		if err := errors.Join(files.MakeDir(vfs.Default, data), files.Touch(vfs.Default, filepath.Join(data, config.FirstRunFile))); err != nil {
			return nil, err
		}
	}
	err = s.file.NewSecrets(s.folder, key)
	if err == nil && len(lost) > 0 {
		err = config.AddRowKeys(filepath.Join(s.folder, s.file.KeyFile), d.Signer(), lost)
	}
	return drafts, errors.Join(err, s.file.Write(filepath.Join(s.folder, local.ConfigFile)))
}
