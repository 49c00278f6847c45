package cli

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
	"example.com/relay/protocol"
)

const aboutF = "how many faulty members a committee must tolerate; with 0, one notary can decide alone"

// A starter is a new member of some firm's own: its files, and its public entry.
type starter struct {
	folder, directory, address, asset string
	scale, f                          int
	trust                             []string

	file  config.File
	entry config.Directory
}

func keygenCommand() *cobra.Command {
	var s starter
	cmd := &cobra.Command{
		Use: "keygen KIND NAME", Short: "Make a member's key and configuration, and print its public entry", GroupID: GroupFirms,
		Long: `Make a member's key, tokens and commented node.toml in a new folder, and print
the entry to hand to whoever keeps the directory. Nothing secret is printed.

KIND and NAME are one of:
  operator  LEDGER/operator   with --asset; its entry also lists the ledger
  ledger    LEDGER/ANY        one replica
  wallet    LEDGER/wallet
  notary    NAME
  connector NAME
  standby   CONNECTOR/standby

A node takes the port of --address for its peers, and the next one, on loopback,
for its operator. A wallet takes the one after that for its API. A standby has
no peers that call it, and takes only the operator's.`,
		Example: "  relay keygen notary accra --address accra.example:7000 > accra.json",
		Args:    cobra.ExactArgs(2), ValidArgs: []string{"operator", "ledger", "wallet", "notary", "connector", "standby"},
		RunE: func(cmd *cobra.Command, args []string) error {
			s.folder = cmp.Or(s.folder, strings.ReplaceAll(args[1], "/", "."))
			if err := s.plan(args[0], args[1]); err != nil {
				return &ExitError{2, err}
			}
			if err := s.write(); err != nil {
				return err
			}
			fmt.Fprintf(cmd.ErrOrStderr(), "Wrote %s, and its key. Read it before you start the node.\n",
				filepath.Join(s.folder, local.ConfigFile))
			return (&session{out: cmd.OutOrStdout()}).printJSON(&s.entry)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&s.address, "address", "", "the `host:port` at which other nodes will reach it")
	flags.StringVar(&s.folder, "folder", "", "the `folder` to make (default: NAME, with a dot for its slash)")
	flags.StringVar(&s.directory, "directory", local.DirectoryFile, "the `file` that holds, or will hold, your copy of the directory")
	flags.StringSliceVar(&s.trust, "trust", nil,
		"the `notaries` that a wallet or connector trusts; their keys are copied from the directory")
	flags.IntVar(&s.f, "f", config.DefaultF, aboutF)
	flags.StringVar(&s.asset, "asset", "", "the ledger's currency, such as KES")
	flags.IntVar(&s.scale, "scale", 2, "the ledger's decimal places")
	return cmd
}

// plan decides everything but the key, so that a mistake leaves no files behind.
func (s *starter) plan(kind, name string) (err error) {
	owner, part, _ := strings.Cut(name, "/")
	member := config.Member{Name: name, Role: config.Role(kind)}
	s.entry.Format = config.Format
	s.file = config.File{Format: config.Format, Name: name, KeyFile: local.KeyFile, Data: local.DataFolder}
	want := owner + "/" + kind
	switch kind {
	case "operator":
		member.Role = config.Client
		if s.asset == "" || s.scale < 0 || s.scale > config.MaxScale {
			return fmt.Errorf("say what the ledger holds, with 0 to %d decimal places, as in --asset KES --scale 2", config.MaxScale)
		}
		s.entry.Ledgers = []config.Ledger{{
			ID: owner, Asset: s.asset, Scale: s.scale, Operator: name, MessageMS: 250, CommitMS: 500, FailoverMS: 1500, SkewMS: 100,
		}}
	case "ledger":
		member.Ledger, s.file.Ledger, want = owner, new(config.LedgerSettings), owner+"/"+cmp.Or(part, "0")
	case "wallet":
		member.Ledger, s.file.Wallet = owner, &config.WalletSettings{
			TokenFile: local.TokenFile, MaxLock: config.Duration{Duration: config.DefaultMaxLock},
		}
	case "notary":
		s.file.Notary, want = config.NewNotarySettings(), owner
	case "connector":
		want = owner
	case "standby":
		member.Role = config.Client
	default:
		return fmt.Errorf("%q is not operator, ledger, wallet, notary, connector or standby", kind)
	}
	if !protocol.ValidName(owner) || part != "" && !protocol.ValidName(part) {
		return fmt.Errorf("%q must be made of letters, digits, - and _", name)
	} else if name != want {
		return fmt.Errorf("name it %s", want)
	}
	if kind == "connector" || kind == "standby" {
		s.file.Connector = config.NewConnectorSettings(5 * time.Second)
	}
	if kind != "operator" {
		err = s.place(&member)
	}
	if err == nil && (kind == "connector" || kind == "wallet") {
		err = s.pin()
	}
	s.entry.Members = []config.Member{member}
	return errors.Join(err, s.locate())
}

func (s *starter) place(member *config.Member) error {
	host, text, _ := net.SplitHostPort(s.address)
	port, err := strconv.Atoi(text)
	if err != nil || host == "" || port < 1 || port > 65533 {
		return errors.New("say where it will run, as in --address node.example:7000")
	}
	at := func(host string, offset int) string { return net.JoinHostPort(host, strconv.Itoa(port+offset)) }
	s.file.Admin = &config.Admin{Listen: at("127.0.0.1", 1), TokenFile: local.AdminTokenFile}
	if member.Role == config.Client {
		return nil
	}
	bind := "" // A public name may not be an address of the machine's own.
	if host == "localhost" || net.ParseIP(host).IsLoopback() {
		bind = host
	}
	member.Address, s.file.Listen = s.address, at(bind, 0)
	if s.file.Wallet != nil {
		// Until it has a certificate, its tokens must not cross a network.
		s.file.Wallet.Listen, member.API = at("127.0.0.1", 2), "http://"+at(host, 2)
	}
	return nil
}

func (s *starter) pin() (err error) {
	directory := new(config.Directory)
	if len(s.trust) > 0 {
		directory, err = config.ReadDirectory(s.directory)
	}
	if err == nil {
		s.file.Trust, err = directory.Pin(s.f, s.trust)
	}
	return err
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

func (s *starter) write() error {
	if err := os.MkdirAll(s.folder, 0o700); err != nil {
		return err
	}
	if files, _ := os.ReadDir(s.folder); len(files) > 0 {
		return fmt.Errorf("%s is not empty, and a key is never written over: choose another --folder", s.folder)
	}
	key, err := s.file.NewSecrets(s.folder)
	if err != nil {
		return err
	}
	s.entry.Members[0].SetKey(key)
	return s.file.Write(filepath.Join(s.folder, local.ConfigFile))
}
