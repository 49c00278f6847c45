package local

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/local/ports"
	"example.com/relay/internal/node"
)

// The files of a network's folder, and of each member's folder under nodes/.
const (
	DirectoryFile = "directory.json"
	TrustFile     = "trust.toml" // For checking receipts.
	SafeFolder    = "identities" // Offline keys.
	specFile      = "network.json"

	ConfigFile = "node.toml"
	DataFolder = "data"
	LogFile    = "log"
	KeyFile    = "key"
	TokenFile  = "token"

	AdminTokenFile = "admin-token"
)

// A Network is a folder that Create wrote, and the processes started from it.
// It is safe for concurrent use.
type Network struct {
	Dir       string // Absolute.
	Spec      *Spec
	Directory *config.Directory

	// Executable is the relay program: this one, unless changed before Start.
	Executable string
	// Cores, if set before Start, keeps the nodes to the first so many of this process's.
	Cores int
	// Launch, if set, may change each command before it starts, all but its
	// Stdin. The command's ExtraFiles are closed once the child has them.
	Launch func(name string, cmd *exec.Cmd) error

	mu        sync.Mutex
	ports     ports.Range
	processes map[string]*process
	crashed   func(name string, err error)
	closed    bool
}

func newNetwork(dir string, spec *Spec, directory *config.Directory) (n *Network, err error) {
	n = &Network{Spec: spec, Directory: directory, processes: map[string]*process{}}
	if n.Dir, err = filepath.Abs(dir); err == nil {
		n.Executable, err = os.Executable()
	}
	return n, err
}

// Open reads a folder that Create wrote, and starts nothing.
func Open(dir string) (*Network, error) {
	directory, err := config.ReadDirectory(filepath.Join(dir, DirectoryFile))
	if err != nil {
		return nil, err
	}
	spec, err := ReadSpec(filepath.Join(dir, specFile))
	if err != nil {
		return nil, err
	}
	return newNetwork(dir, spec, directory)
}

// Path is the place of a file in a member's own folder.
func (n *Network) Path(member, file string) string {
	return filepath.Join(n.Dir, "nodes", strings.ReplaceAll(member, "/", "."), file)
}

// Config loads a member's configuration and key.
func (n *Network) Config(member string) (*config.Node, error) {
	return config.Load(n.Path(member, ConfigFile))
}

// API returns the URL of a ledger's wallet, and its provider's token.
func (n *Network) API(ledger string) (url, token string, err error) {
	wallet := n.Directory.Member(Wallet(ledger))
	if wallet == nil {
		return "", "", fmt.Errorf("the network has no ledger %q", ledger)
	}
	token, err = config.ReadToken(n.Path(wallet.Name, TokenFile))
	return wallet.API, token, err
}

// Client returns a client that acts for all of a ledger's customers.
func (n *Network) Client(ledger string) (*client.Client, error) {
	settings, err := n.walletSettings(ledger)
	if err != nil {
		return nil, err
	}
	return ProviderOf(settings, n.Directory.Member(Wallet(ledger)).APIs())
}

func (n *Network) walletSettings(ledger string) (*config.Node, error) {
	if _, _, err := n.API(ledger); err != nil {
		return nil, err
	}
	return config.ReadSettings(n.Path(Wallet(ledger), ConfigFile))
}

// ProviderOf returns a client that acts with the token in a wallet's settings, and believes the certificates that the wallet does.
func ProviderOf(wallet *config.Node, url string) (*client.Client, error) {
	if wallet.Wallet == nil {
		return nil, fmt.Errorf("%s has no [wallet] section", wallet.Path)
	}
	token, err := config.ReadToken(wallet.Resolve(wallet.Wallet.TokenFile))
	if err != nil {
		return nil, err
	}
	trust, err := wallet.ClientTLS()
	provider := client.New(url, token)
	provider.PlainHTTP = wallet.Wallet.PlainHTTP
	if exposed := provider.CheckURLs(); exposed != nil {
		return nil, fmt.Errorf("%w, with plain_http = true under [wallet] in %s", exposed, wallet.Path)
	}
	if trust != nil {
		provider.HTTP = &http.Client{Transport: &http.Transport{TLSClientConfig: trust, IdleConnTimeout: time.Minute}}
	}
	return provider, err
}

// Select is Spec.Select, and also takes a standby's name, or a host for all the nodes on it.
func (n *Network) Select(selector string) (names []string, err error) {
	for _, m := range n.Directory.Members {
		if host, _, _ := net.SplitHostPort(m.Address); m.Name == selector || host != "" && host == selector {
			names = append(names, m.Name)
		}
		if host, _, _ := net.SplitHostPort(m.Standby); host != "" && host == selector {
			names = append(names, config.SecondOf(m.Name))
		}
	}
	if len(names) == 0 {
		return n.Spec.Select(selector)
	}
	return names, nil
}

// InOrder sorts some nodes as Up starts them: each after those that it dials, and second nodes last, so that the first are active.
func (n *Network) InOrder(names []string) []string {
	fromEnd, nodes := map[string]int{}, n.Nodes()
	for i, node := range nodes {
		fromEnd[node.Name] = i - len(nodes)
	}
	return slices.SortedStableFunc(slices.Values(names), func(a, b string) int { return fromEnd[a] - fromEnd[b] })
}

// OnCrash has a function hear of each process that ends without Kill or Stop.
func (n *Network) OnCrash(crashed func(name string, err error)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.crashed = crashed
}

// Nodes are those of the spec whose firms have not left the directory, and the replicas that have since been added to the folder.
func (n *Network) Nodes() []Node {
	nodes := slices.DeleteFunc(n.Spec.Nodes(), func(node Node) bool { return n.hasLeft(node.Name) })
	for _, m := range n.Directory.Members {
		if m.Role != config.Replica || n.hasLeft(m.Name) || slices.ContainsFunc(nodes, func(node Node) bool { return node.Name == m.Name }) {
			continue
		}
		if _, err := os.Stat(n.Path(m.Name, ConfigFile)); err == nil {
			nodes = slices.Insert(nodes, 0, Node{Name: m.Name, Role: m.Role, Ledger: m.Ledger})
		}
	}
	return nodes
}

func (n *Network) hasLeft(name string) bool {
	member := n.Directory.Member(name)
	return member == nil || member.Role == config.Replica && member.Address == "" // A ledger that has left is listed by name alone.
}

// Up starts every node, and waits until the network is ready for payments.
func (n *Network) Up(ctx context.Context) error {
	var names []string
	for _, member := range n.Nodes() {
		if member.Partner == "" {
			names = append(names, member.Name)
		}
	}
	// The folder may have been moved. Every node's address is ours now, so no earlier process can take part.
	if err := n.StartAll(names, "--old-machines-off"); err != nil {
		return err
	}
	if err := n.WaitReady(ctx); err != nil {
		return err
	}
	return n.startSeconds(ctx)
}

// WaitReady returns once every wallet, wherever it runs, has caught up with its
// ledger and heard from everyone. It gives up if a process crashes.
func (n *Network) WaitReady(ctx context.Context) error {
	for _, member := range n.Nodes() {
		if member.Role != config.Wallet || member.Partner != "" {
			continue
		} else if n.Directory.Ledger(member.Ledger).Expelled {
			slog.Warn("a wallet will never be ready, since its ledger has left the directory", "wallet", member.Name)
			continue
		}
		wallet, err := n.Client(member.Ledger)
		if err != nil {
			return err
		}
		for why := unready(ctx, wallet); why != nil; why = unready(ctx, wallet) {
			if err := n.Err(); err != nil {
				return err
			}
			if !node.Sleep(ctx, 50*time.Millisecond) {
				return fmt.Errorf("waiting for %s (%v): %w", member.Name, why, ctx.Err())
			}
		}
	}
	return n.Err()
}

func unready(ctx context.Context, wallet *client.Client) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*time.Second)
	defer cancel()
	switch info, err := wallet.Info(ctx); {
	case err != nil:
		return err
	case !info.Ready:
		return fmt.Errorf("it has not caught up with %s", info.Ledger)
	case info.Unheard > 0:
		return fmt.Errorf("it has not heard from %d members", info.Unheard)
	}
	return nil
}

// Close stops every process and gives up the network's ports. The folder stays.
func (n *Network) Close() {
	var stopping sync.WaitGroup
	n.mu.Lock()
	n.closed = true
	for _, p := range n.processes {
		stopping.Go(p.stop)
	}
	n.mu.Unlock()
	stopping.Wait()
	n.mu.Lock()
	defer n.mu.Unlock()
	n.ports.Release()
}

// CheckedClient is Client for a folder whose directory someone else may have written.
// It sends the token only to the URL that the wallet itself would believe.
func (n *Network) CheckedClient(ledger string) (*client.Client, error) {
	settings, err := n.walletSettings(ledger)
	if err != nil {
		return nil, err
	}
	network, err := settings.ReadNetwork()
	if err != nil {
		return nil, err
	}
	wallet := network.Member(Wallet(ledger))
	if wallet == nil {
		return nil, fmt.Errorf("the directory of %s does not list it", settings.Path)
	}
	return ProviderOf(settings, wallet.APIs())
}
