package local

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/pelletier/go-toml/v2"
	"golang.org/x/sync/errgroup"

	"example.com/relay/internal/config"
	"example.com/relay/internal/directory"
	"example.com/relay/internal/local/ports"
	"example.com/relay/protocol"
)

// Options are the choices that a network.json leaves open.
type Options struct {
	AutoAccept   bool              // Wallets accept offers without asking.
	OpenPayments bool              // Wallets speak it.
	OpenAdmin    bool              // Admin endpoints listen wherever their nodes do, and not only on loopback.
	PlainHTTP    bool              // Wallets on other hosts have no certificates.
	Host         func(Node) string // Where each node will run. Loopback if nil or empty.
	FirstPort    int               // If set, ports count up from here. Otherwise they are ones that are free on this machine.
	PortsByHost  bool              // With FirstPort, each host counts by itself, so no two may be one machine.
	// Set holds lines of TOML such as connector.limits.off=true. Each applies to
	// the nodes whose configuration has its section.
	Set []string
}

// What is published leaves room for the system's own queues, failovers and
// restarts, above what the world may add.
const (
	electionMS = 1500
	queueingMS = 250
	restart    = time.Second
)

// Create writes a new network into a folder that is empty or does not exist, and starts nothing.
func Create(dir string, spec *Spec, options Options) (*Network, error) {
	if err := errors.Join(spec.Check(), spec.checkLookalikes()); err != nil {
		return nil, err
	}
	if entries, err := os.ReadDir(dir); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	} else if len(entries) > 0 {
		return nil, fmt.Errorf("%s is not empty, and a new network needs a folder of its own", dir)
	}
	n, err := newNetwork(dir, spec, &config.Directory{Format: config.Format})
	if err != nil {
		return nil, err
	}
	n.ports.Fixed = options.FirstPort
	c := creation{Network: n, Options: options, files: map[string]*config.File{}, firms: map[string]*directory.Draft{}, hosts: map[string]*ports.Range{}}
	if err := c.run(); err != nil {
		_ = c.writing.Wait() // The first error is enough.
		n.Close()
		return nil, fmt.Errorf("creating a network in %s: %w", dir, err)
	}
	return n, nil
}

type creation struct {
	*Network
	Options
	files        map[string]*config.File
	firms        map[string]*directory.Draft
	certificates []byte
	hosts        map[string]*ports.Range
	writing      errgroup.Group // A large network has tens of thousands of files, and each is synced.
}

func (c *creation) run() error {
	const writers = 64
	c.writing.SetLimit(writers)
	members := append(c.Spec.Nodes(), Node{Name: Monitor, Role: config.Client})
	for _, l := range c.Spec.Ledgers {
		members = append(members, Node{Name: Operator(l.ID), Role: config.Client})
		ledger, wallet := c.firm(l.ID, config.Replica), c.firm(Wallet(l.ID), config.Wallet)
		ledger.Partner, wallet.Partner = &wallet.Identity, &ledger.Identity
		ledger.Abilities = directory.NewAbilities(l.Asset, l.Scale, c.bounds())
		for i := range l.Spares + l.Followers {
			if name := Replica(l.ID, l.Replicas+i); i < l.Spares {
				ledger.SetDuty(name, directory.Spare)
			} else {
				ledger.SetDuty(name, directory.Follower)
			}
		}
	}
	for _, connector := range c.Spec.Connectors {
		members = append(members, Node{Name: Standby(connector.ID), Role: config.Client})
	}
	for _, member := range members {
		if err := c.enrol(member); err != nil {
			return err
		}
	}
	if err := c.admit(); err != nil {
		return err
	}

	for _, l := range c.Spec.Ledgers {
		c.configureLedger(l)
	}
	for _, notary := range c.Spec.Notaries {
		c.files[notary.ID].Notary = config.NewNotarySettings()
	}
	for _, connector := range c.Spec.Connectors {
		c.configureConnector(connector)
	}
	c.configureSeconds()
	for _, file := range c.files {
		for _, line := range c.Set {
			if err := set(file, line); err != nil {
				return err
			}
		}
	}
	for name, file := range c.files { // Only now, since some files share a section.
		c.writing.Go(func() error { return file.Write(c.Path(name, ConfigFile)) })
	}
	if err := c.writing.Wait(); err != nil {
		return err
	}
	return errors.Join(
		c.writeVerifier(),
		config.WriteJSON(filepath.Join(c.Dir, specFile), c.Spec),
		config.WriteDirectory(filepath.Join(c.Dir, DirectoryFile), c.Directory.Signed),
		c.remember())
}

// remember spares each node from checking the signatures that we have just made, which
// for a large network takes longer than all the rest of its start. They share one file until each has news.
func (c *creation) remember() (err error) {
	nodes := c.Spec.Nodes()
	if len(nodes) == 0 {
		return nil
	}
	data := func(n Node) string { return c.Path(n.Name, DataFolder) }
	err = (&config.Node{File: config.File{Data: data(nodes[0])}, Network: c.Directory}).Remember(vfs.Default)
	if first, unloaded := c.Config(nodes[0].Name); err == nil && unloaded == nil && c.Directory.Signed.Large() {
		err = first.Remember(vfs.Default) // Having read the directory's file, it writes a table too.
	}
	for name := range c.files {
		for _, file := range []string{config.MemoryFile, config.TableFile} {
			_ = os.Link(filepath.Join(data(nodes[0]), file), filepath.Join(c.Path(name, DataFolder), file)) // It is only a saving.
		}
	}
	return err
}

// firm returns a firm's draft, and founds the firm if need be.
func (c *creation) firm(name string, role config.Role) *directory.Draft {
	if c.firms[name] == nil {
		c.firms[name] = directory.Edit(protocol.Entry{Name: name, Role: role.OfFirm()}, config.NewKey())
	}
	return c.firms[name]
}

// admit has every firm sign its entry, and a new keeper admit them all.
func (c *creation) admit() error {
	safe, keeper := config.Safe(filepath.Join(c.Dir, SafeFolder)), config.NewKey()
	empty, all, err := directory.New(keeper.Public(), nil), new(protocol.Directory), safe.PutKeeper(keeper)
	for name, d := range c.firms {
		all.Admissions, all.Entries = append(all.Admissions, empty.Admission(keeper, name, d.Identity, true)), append(all.Entries, d.Sign())
		c.writing.Go(func() error { return safe.PutIdentity(d) })
	}
	r, refused := empty.With(all, directory.Self)
	c.Directory = config.DirectoryOf(r)
	return errors.Join(err, refused, c.writing.Wait())
}

// writeVerifier writes one that believes whatever any ledger's customers do.
func (c *creation) writeVerifier() error {
	f, notaries := protocol.MaxNotaries, []string{}
	for _, l := range c.Spec.Ledgers {
		if trust := c.Spec.Trust[l.Trust]; len(trust.Notaries) > 0 {
			f, notaries = min(f, trust.F), append(notaries, trust.Notaries...)
		}
	}
	verifier, err := c.Directory.Verifier(f, notaries)
	if err != nil {
		return err
	}
	return verifier.Write(filepath.Join(c.Dir, TrustFile))
}

// enrol gives a member its folder, its key and its addresses.
func (c *creation) enrol(node Node) (err error) {
	if err := os.MkdirAll(c.Path(node.Name, DataFolder), 0o700); err != nil {
		return err
	}
	member := protocol.Node{Name: node.Name}
	file := &config.File{Format: config.Format, Name: node.Name, KeyFile: KeyFile, Directory: "../../" + DirectoryFile, Data: DataFolder}
	if node.Role != config.Client {
		if member.Address, file.Listen, err = c.address(node); err != nil {
			return err
		}
	}
	if node.Role != config.Client || isStandby(node.Name) {
		port, err := c.port(node)
		if err != nil {
			return err
		}
		file.Admin = &config.Admin{Listen: net.JoinHostPort(ports.Loopback, strconv.Itoa(port)), TokenFile: AdminTokenFile}
		if c.OpenAdmin && strings.HasPrefix(file.Listen, ":") {
			file.Admin.Listen, file.Admin.PlainHTTP = ":"+strconv.Itoa(port), true
		}
	}
	if node.Role == config.Wallet {
		api, listen, err := c.address(node)
		if err != nil {
			return err
		}
		member.API = "http://" + api
		file.Wallet = &config.WalletSettings{
			Listen: listen, TokenFile: TokenFile, AutoAccept: c.AutoAccept, FoundAhead: true, OpenPayments: c.OpenPayments,
			PrivateWallets: c.OpenPayments,
			MaxLock:        config.Duration{Duration: c.maxLock()},
		}
		switch host, _, _ := net.SplitHostPort(api); {
		case config.Loopback(host):
			file.Wallet.Listen = api
		case c.PlainHTTP:
			file.Wallet.PlainHTTP = true
		default:
			member.API = "https://" + api
			if err := c.certify(node.Name, host, file.Wallet); err != nil {
				return err
			}
		}
	}
	if node.Partner != "" {
		return c.enrolSecond(node, member, file)
	}
	if node.Role == config.Connector || node.Role == config.Replica {
		if err := os.WriteFile(filepath.Join(c.Path(node.Name, DataFolder), config.FirstRunFile), nil, 0o600); err != nil {
			return err
		}
	}
	key := config.NewKey()
	c.firm(config.FirmOf(node.Name), node.Role).Add(member, key)
	c.files[node.Name] = file
	c.writing.Go(func() error { return file.NewSecrets(c.Path(node.Name, ""), key) })
	return nil
}

func (c *creation) port(node Node) (int, error) {
	if !c.PortsByHost || c.FirstPort == 0 || config.Loopback(c.Host(node)) {
		return c.ports.Next()
	}
	host := c.Host(node)
	if c.hosts[host] == nil {
		c.hosts[host] = &ports.Range{Fixed: c.FirstPort}
	}
	return c.hosts[host].Next()
}

// address returns where others reach a node, and where it listens. A named
// host listens on every interface: its name may mean loopback to itself.
func (c *creation) address(node Node) (public, listen string, err error) {
	number, err := c.port(node)
	port := strconv.Itoa(number)
	if c.Host != nil && c.Host(node) != "" {
		return net.JoinHostPort(c.Host(node), port), ":" + port, err
	}
	return net.JoinHostPort(ports.Loopback, port), net.JoinHostPort(ports.Loopback, port), err
}

func (c *creation) configureLedger(l LedgerSpec) {
	if l.Opened {
		l.Customers, l.Balance = 0, 0
	}
	genesis := &config.LedgerSettings{Customers: l.Customers, CustomerBalance: l.Balance, CustomerOwner: c.key(Wallet(l.ID))}
	for _, connector := range c.Spec.Connectors {
		if balance, ok := connector.Accounts[l.ID]; ok {
			genesis.Accounts = append(genesis.Accounts, config.Account{
				Name: connector.ID, Owner: c.key(connector.ID), Watcher: new(c.key(Standby(connector.ID))), Balance: balance,
			})
		}
	}
	for i := range l.Copies() {
		c.files[Replica(l.ID, i)].Ledger = genesis
	}
	if l.Replicas == 1 {
		c.files[Replica(l.ID, 0)].Trust = c.trust(l.Trust) // To ask for the time.
	}
	c.files[Wallet(l.ID)].Trust = c.trust(l.Trust)
	c.files[Wallet(l.ID)].Wallet.Customers = l.Customers
}

func (c *creation) configureConnector(connector ConnectorSpec) {
	settings := config.NewConnectorSettings(c.downtime())
	settings.StandbyClaims = connector.Standby && c.Spec.Bounds.DownMS == 0 // That bound says that no connector is ever wholly down.
	for _, p := range connector.Pairs {
		settings.Pairs = append(settings.Pairs, config.Pair{From: p.From, To: p.To, Rate: [2]uint64(p.Rate), Fee: p.Fee})
	}
	for _, name := range []string{connector.ID, Standby(connector.ID)} {
		c.files[name].Connector, c.files[name].Trust = settings, c.trust(connector.Trust)
		c.files[name].Identities = map[string]protocol.PublicKey{}
		for ledger := range connector.Accounts {
			c.files[name].Identities[ledger] = c.firms[ledger].Identity
		}
	}
}

// bounds are what each ledger publishes.
func (c *creation) bounds() protocol.Bounds {
	b := c.Spec.Bounds
	return (&config.Ledger{
		MessageMS: b.MessageMS, CommitMS: b.CommitMS*5/4 + queueingMS, SkewMS: b.SkewMS,
		FailoverMS: electionMS + b.CommitMS, // It ends only when the new leader has committed an entry.
	}).Bounds()
}

func (c *creation) downtime() time.Duration {
	return time.Duration(c.Spec.Bounds.DownMS)*time.Millisecond + restart
}

// maxLock is the usual default, unless the network's bounds need more for the longest route.
func (c *creation) maxLock() time.Duration {
	b := c.bounds()
	needed := b.Worst() + (config.MaxRoute-1)*protocol.SafeGap(b, b, c.downtime())
	return min(max(needed, config.DefaultMaxLock), config.LongestLock)
}

func (c *creation) trust(name string) *config.Trust {
	trust, _ := c.Directory.Pin(c.Spec.Trust[name].F, c.Spec.Trust[name].Notaries) // The spec was checked.
	return trust
}

func (c *creation) key(name string) protocol.PublicKey { return c.Directory.Member(name).Identity() }

// set changes one setting, given as a line of TOML. It does nothing to a file that lacks the section, or whose node has no horizon.
// In an archive's URL, {firm} stands for the name of the node's ledger or notary.
func set(f *config.File, line string) error {
	if err := toml.NewDecoder(strings.NewReader(line)).DisallowUnknownFields().Decode(new(config.File)); err != nil {
		return fmt.Errorf("the setting %s: %w", line, err)
	}
	keeps := slices.ContainsFunc([]string{"horizon", "beat", "archive", "store."}, func(name string) bool { return strings.HasPrefix(line, name) })
	if firm, _, _ := strings.Cut(f.Name, "/"); keeps && (f.Ledger != nil || f.Notary != nil) {
		return toml.Unmarshal([]byte(strings.ReplaceAll(line, "{firm}", firm)), f)
	}
	section, _, _ := strings.Cut(line, ".")
	text, err := toml.Marshal(f)
	if err != nil || !strings.Contains(string(text), "\n["+section+"]") {
		return err
	}
	return toml.Unmarshal([]byte(line), f)
}
