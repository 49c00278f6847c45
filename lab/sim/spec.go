package sim

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/directory"
	"example.com/relay/lab/testkit/firms"
	"example.com/relay/protocol"
)

// A spec describes a network, and what its world is like when nothing is wrong.
type spec struct {
	honest bool // No connector can cheat, so none is charged for the wrapper that would do that.

	paired     []string // The wallets and connectors that have two nodes.
	ledgers    []ledgerSpec
	connectors []connectorSpec
	notaries   []string
	bounds     protocol.Bounds // What every ledger publishes.
	crowd      int             // How many more customers each ledger has than usual.
	autoAccept bool
	foundAhead bool
	sleepy     bool          // Wallets link only to the peers in use, as in a large network.
	roomless   bool          // Connectors do not tell their room, so every payment is proposed.
	signedLost bool          // No Signed arrives, and no Sighting has a signature, so only connectors claim.
	downtime   time.Duration // What every connector allows itself.

	// Each is drawn afresh every time, up to this much.
	latency time.Duration // One way.
	busy    time.Duration // From an input to the round that takes it.
	sync    time.Duration // Any job.
	block   time.Duration // A turn in a committee's log.

	pace    time.Duration // The least time between a node's rounds, as on a busy machine.
	beat    time.Duration // What replicas and notaries are set to. Zero to follow the load.
	costs   costs
	powered bool // No replica is killed.

	flooders []string // Members with an account on every ledger, and no core.

	lossy           bool          // A connection that ends may lose the last of what was written.
	fickleLog       bool          // Even honest proposers meddle with blocks.
	notaryHorizon   time.Duration // Zero for the default.
	idleBlocks      int           // Each block is followed by fewer empty ones than this, which makes members checkpoint and prune.
	checkpointBytes int
	chunkBytes      int
	horizon         time.Duration // Of every ledger. Zero means the default.
}

type ledgerSpec struct {
	id       string
	replicas int
	duties   []directory.Duty // Of its replicas at first, unless all vote.
	trust    trust
	padding  time.Duration // What it adds to the bound on a commit that it publishes.
}

// A connectorSpec trades both ways between any two of its ledgers.
type connectorSpec struct {
	name       string
	ledgers    []string
	rate       [2]uint64
	fee        protocol.Amount
	money      protocol.Amount
	atomicOnly bool
	universal  int // The percentage of it that may be in universal payments, or zero for the default.
	limits     config.Limits
	trust      trust
	standby    bool
	relies     bool // On that to claim.
}

type trust struct {
	notaries []string
	f        int
}

const (
	operator        = "operator" // Of every ledger.
	customers       = 3          // On each ledger.
	customerBalance = 1_000_000
)

func walletOf(ledger string) string     { return ledger + "/wallet" }
func standbyOf(connector string) string { return connector + "/standby" }

func keyOf(name string) protocol.PrivateKey { return protocol.KeyFromSeed(sha256.Sum256([]byte(name))) }

// enrol gives the world a machine for each member, with its configuration.
func (w *world) enrol() {
	s, d := w.spec, &config.Directory{Format: config.Format}
	add := func(name string, role config.Role, ledger string) *config.Node {
		c := &config.Node{File: config.File{Name: name, Data: "/data"}, Key: keyOf("key of " + name), Network: d}
		if role == config.Replica || role == config.Notary {
			c.Beat.Duration = s.beat
		}
		member := config.Member{Name: name, Role: role, Key: c.Key.Public(), Ledger: ledger}
		member.Firm = firms.Entry(keyOf(name), member.Key)
		if role != config.Client {
			member.Address = name
		}
		if slices.Contains(s.paired, name) {
			member.Standby = config.SecondOf(name)
		}
		m := &machine{world: w, Member: &member, config: c}
		d.Members, w.machines, w.named[name] = append(d.Members, member), append(w.machines, m), m
		return c
	}
	add(operator, config.Client, "")
	for _, name := range s.flooders {
		add(name, config.Connector, "")
	}
	for _, name := range s.notaries {
		add(name, config.Notary, "").Horizon.Duration = s.notaryHorizon
	}
	for _, c := range s.connectors {
		own, standby := add(c.name, config.Connector, ""), new(config.Node)
		own.Connector, own.Trust = s.settings(c), w.pin(c.trust)
		if c.standby {
			standby = add(standbyOf(c.name), config.Client, "")
		}
		standby.Connector = own.Connector
	}
	for _, l := range s.ledgers {
		wallet := add(walletOf(l.id), config.Wallet, l.id)
		wallet.Wallet = &config.WalletSettings{Customers: customers + s.crowd, AutoAccept: s.autoAccept, FoundAhead: s.foundAhead}
		wallet.Trust = w.pin(l.trust)
		if s.sleepy {
			wallet.Wallet.LinkToAll = 1
		}
		for i := range l.replicas {
			replica := add(fmt.Sprintf("%s/%d", l.id, i), config.Replica, l.id)
			replica.Ledger, replica.Horizon.Duration = w.genesis(l.id), s.horizon
			if l.duties != nil {
				d.Members[len(d.Members)-1].Duty = l.duties[i]
			}
		}
		d.Ledgers = append(d.Ledgers, config.Ledger{
			ID: l.id, Operator: operator, MessageMS: int(s.bounds.Message / ms), CommitMS: int((s.bounds.Commit + l.padding) / ms),
			FailoverMS: int(s.bounds.Failover / ms), SkewMS: int(s.bounds.Skew / ms),
		})
	}
	if err := d.Index(); err != nil {
		panic(err)
	}
	w.directory = d
	w.enrolSeconds()
}

func (s *spec) settings(c connectorSpec) *config.ConnectorSettings {
	settings := &config.ConnectorSettings{
		Downtime: config.Duration{Duration: s.downtime}, MaxHold: config.Duration{Duration: 10 * time.Minute},
		AllowLoss: true, // Each has one rate for all its pairs, which may be below par.
	}
	settings.Limits, settings.UniversalPercent, settings.AtomicOnly = c.limits, c.universal, c.atomicOnly
	settings.StandbyClaims = c.relies
	for _, from := range c.ledgers {
		for _, to := range c.ledgers {
			if from != to {
				settings.Pairs = append(settings.Pairs, config.Pair{From: from, To: to, Rate: c.rate, Fee: c.fee})
			}
		}
	}
	return settings
}

func (w *world) pin(t trust) *config.Trust {
	pinned := &config.Trust{F: t.f, Notaries: map[string]protocol.PublicKey{}}
	for _, name := range t.notaries {
		pinned.Notaries[name] = w.named[name].Identity()
	}
	return pinned
}

func (w *world) genesis(ledger string) *config.LedgerSettings {
	g := &config.LedgerSettings{Customers: customers + w.spec.crowd, CustomerBalance: customerBalance, CustomerOwner: w.named[walletOf(ledger)].Identity()}
	for _, name := range w.spec.flooders {
		g.Accounts = append(g.Accounts, config.Account{Name: name, Owner: w.named[name].Identity(), Balance: customerBalance})
	}
	for _, c := range w.spec.connectors {
		if slices.Contains(c.ledgers, ledger) {
			account := config.Account{Name: c.name, Owner: w.named[c.name].Identity(), Balance: c.money}
			if c.standby {
				account.Watcher = new(w.named[standbyOf(c.name)].Identity())
			}
			g.Accounts = append(g.Accounts, account)
		}
	}
	return g
}

func (w *world) replicas(ledger string) (replicas []*machine) {
	for _, name := range w.directory.Ledger(ledger).Replicas {
		replicas = append(replicas, w.named[name])
	}
	return replicas
}
