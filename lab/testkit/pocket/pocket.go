// Package pocket runs a small network inside a test's own process, with real
// links and with disks in memory. Ledger A has dollars and B has yen, at one
// cent to the yen plus a fee of 2 cents. There are no notaries.
package pocket

import (
	"context"
	"crypto/rand"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/connector"
	"example.com/relay/internal/ledger"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/internal/storage/files"
	"example.com/relay/internal/wallet/api"
	"example.com/relay/lab/testkit/loopback"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/protocol"
)

const spec = `{"format": 1, "bounds": {"message_ms": 3000, "commit_ms": 2000, "skew_ms": 200, "down_ms": 0},
 "ledgers": [
  {"id": "A", "asset": "USD", "scale": 2, "replicas": 1, "customers": 10, "balance": 100000, "trust": "none"},
  {"id": "B", "asset": "JPY", "scale": 0, "replicas": 1, "customers": 10, "balance": 100000, "trust": "none"}],
 "trust": {"none": {"notaries": [], "f": 0}},
 "connectors": [
  {"id": "AB", "trust": "none", "accounts": {"A": 0, "B": 1000000}, "pairs": [{"from": "A", "to": "B", "rate": [1, 1], "fee": 2}]}]}`

// patience is for a machine that is far too busy. No test waits for it to pass.
const patience = 2 * time.Minute

// A Network fails its test at any error.
type Network struct {
	*testing.T
	Local *local.Network
	Nodes map[string]*Node
	// Witnessed has members show their heads to a replica whose disk a test has swapped without Restore, which stops it.
	// Otherwise it is as if they had all lost those, which is the worst case for what they do next.
	Witnessed bool
}

// A Node is one member. Its Config, Disk, Wrap and Flags may be changed while it is stopped.
type Node struct {
	Config *config.Node
	Disk   *memdisk.Disk
	Wrap   func(node.Core) node.Core
	Flags  ledger.Options // For a replica.
	Ahead  atomic.Int64   // How far its clock is ahead, as a time.Duration.

	stop        func()
	cut         atomic.Bool   // Its power.
	left        *memdisk.Disk // As its last process, or a restore, left it.
	unwitnessed bool
	restored    bool // Since the network was last ready.
}

// New starts a network, and returns once it is ready.
func New(t *testing.T, options local.Options) *Network { return start(t, spec, options) }

// NewPaired is New, with a standby for each wallet and for the connector.
func NewPaired(t *testing.T, options local.Options) *Network {
	return start(t, strings.ReplaceAll(spec, `"trust": "none"`, `"trust": "none", "standby": true`), options)
}

func start(t *testing.T, spec string, options local.Options) *Network {
	n := &Network{T: t, Nodes: map[string]*Node{}}
	parsed, err := local.ParseSpec([]byte(spec))
	n.Check(err)
	options.FirstPort = loopback.Block(t)
	n.Local, err = local.Create(t.TempDir(), parsed, options)
	n.Check(err)
	t.Cleanup(n.Local.Close)
	for _, member := range parsed.Nodes() {
		c, err := n.Local.Config(member.Name)
		n.Check(err)
		n.Nodes[member.Name] = &Node{Config: c}
		n.Wipe(member.Name)
		if member.Role == config.Replica {
			n.Check(ledger.MarkFirstStart(n.Nodes[member.Name].Disk, c.Resolve(c.Data)))
		}
		n.Start(member.Name)
		t.Cleanup(func() { n.Stop(member.Name) })
	}
	n.Ready()
	return n
}

// Check ends the test if there is an error.
func (n *Network) Check(err error) {
	n.Helper()
	if err != nil {
		n.Fatal(err)
	}
}

// Start starts a node, and does not wait for it.
func (n *Network) Start(name string) {
	one := n.Nodes[name]
	run := map[config.Role]func(context.Context, *config.Node, node.World) error{
		config.Replica: ledger.RunWith(one.Flags), config.Connector: connector.Run, config.Wallet: api.Run,
	}[one.Config.Self().Role]
	world := node.World{Disk: one.Disk, Now: func() protocol.Instant { return node.Real().Now().Add(time.Duration(one.Ahead.Load())) }}
	world.Wrap = one.Wrap
	one.unwitnessed = one.unwitnessed || one.left != nil && one.left != one.Disk && one.Config.Self().Role == config.Replica
	if wrap := one.Wrap; one.unwitnessed && !n.Witnessed {
		world.Wrap = func(core node.Core) node.Core {
			if wrap != nil {
				core = wrap(core)
			}
			return unwitnessed{core}
		}
	}
	if wrap := world.Wrap; one.Config.Self().Role == config.Replica {
		one.cut.Store(false)
		world.Wrap = func(core node.Core) node.Core {
			if wrap != nil {
				core = wrap(core)
			}
			return powered{core, &one.cut}
		}
	}
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := run(ctx, one.Config, world); err != nil {
			n.Errorf("%s: %v", name, err)
		}
	}()
	one.stop = func() { cancel(); <-done }
}

// Stop cuts a node's power: its disk keeps only what was synced.
func (n *Network) Stop(name string) {
	n.Nodes[name].cut.Store(true)
	one, synced := n.Nodes[name], n.Backup(name)
	one.stop()
	one.Disk, one.left = synced, synced
}

// powered is a replica that falls silent when its power is cut. It runs on for a moment, and must not confirm what its disk's copy lacks.
type powered struct {
	node.Core
	cut *atomic.Bool
}

func (p powered) Ready(now protocol.Instant) node.Effects {
	effects := p.Core.Ready(now)
	if p.cut.Load() {
		effects.Send = nil
	}
	return effects
}

// unwitnessed is a replica that is shown no heads.
type unwitnessed struct{ node.Core }

func (u unwitnessed) Step(now protocol.Instant, from string, input any) {
	if _, ok := input.(*protocol.Witness); ok {
		input = new(protocol.Witness)
	}
	u.Core.Step(now, from, input)
}

// Backup copies what a node has synced.
func (n *Network) Backup(name string) *memdisk.Disk {
	return n.Nodes[name].Disk.CrashClone(vfs.CrashCloneCfg{})
}

// Wipe gives a node an empty data folder. A replica's is marked for a first start.
func (n *Network) Wipe(name string) {
	one := n.Nodes[name]
	one.Disk = memdisk.New()
	path := one.Config.Resolve(one.Config.Data)
	n.Check(one.Disk.MkdirAll(path, 0o700))
	for ; path != filepath.Dir(path); path = filepath.Dir(path) {
		n.Check(files.SyncDir(one.Disk, filepath.Dir(path)))
	}
	if one.Config.Self().Role == config.Replica {
		n.Check(ledger.MarkFirstStart(one.Disk, one.Config.Resolve(one.Config.Data)))
	}
}

// Restore gives a stopped replica a copy of a backup, and begins a new era on that.
func (n *Network) Restore(name string, backup *memdisk.Disk) protocol.Era {
	one := n.Nodes[name]
	one.Disk = backup.CrashClone(vfs.CrashCloneCfg{})
	one.left, one.restored = one.Disk, true
	o := ledger.RestoreOptions{Now: node.Real().Now().Add(time.Duration(one.Ahead.Load()))}
	rand.Read(o.Seed[:])
	era, err := ledger.Restore(one.Config, one.Disk, o)
	n.Check(err)
	return era
}

// Restart stops a node, lets change do what it likes if it is not nil, and waits until the network is ready again.
func (n *Network) Restart(name string, change func(*Node)) {
	n.Stop(name)
	if change != nil {
		change(n.Nodes[name])
	}
	n.Start(name)
	n.Ready()
}

// Ready waits until each wallet has caught up and heard from everybody.
func (n *Network) Ready() {
	ctx, cancel := context.WithTimeout(n.Context(), patience)
	defer cancel()
	for _, one := range n.Nodes {
		if one.restored {
			one.restored = false
			n.awaitEra(one.Config.Self().Ledger)
		}
	}
	n.Check(n.Local.WaitReady(ctx))
}

// awaitEra has a wallet ask its restored ledger. Until it has noticed that its link has ended, it says that it is ready, of the old era.
func (n *Network) awaitEra(ledger string) {
	n.Eventually("the wallet to serve in the new era", func() bool {
		answer, err := http.Get(n.Local.Directory.Member(local.Wallet(ledger)).API + "/readyz")
		return err == nil && answer.Body.Close() == nil && answer.StatusCode == http.StatusOK
	})
}

// Wallet acts for all of a ledger's customers.
func (n *Network) Wallet(ledger string) *client.Client {
	wallet, err := n.Local.Client(ledger)
	n.Check(err)
	return wallet
}

// Eventually waits for something to happen.
func (n *Network) Eventually(what string, happened func() bool) {
	n.Helper()
	for began := time.Now(); !happened(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > patience {
			n.Fatalf("gave up waiting for %s", what)
		}
	}
}
