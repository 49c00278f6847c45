package notary_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/native/book"
	"example.com/relay/internal/ledger/server/proofs"
	"example.com/relay/internal/ledger/server/verdicts"
	"example.com/relay/internal/link"
	"example.com/relay/internal/node"
	"example.com/relay/internal/notary"
	"example.com/relay/lab/testkit/firms"
	"example.com/relay/lab/testkit/loopback"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A cast is some notaries, named in the order of their keys, and one replica,
// "ledger", which also does the talking for the receiver. "wallet" founds committees.
type cast struct {
	escrows   map[protocol.PaymentID]*book.Held
	network   *config.Directory
	keys      map[string]protocol.PrivateKey
	names     []string
	committee protocol.Committee
	other     *protocol.Committee // Its predecessor or successor, if it has one.
	receiver  protocol.PrivateKey
	payments  int
	made      map[protocol.PaymentID]protocol.Terms
	clock     func() protocol.Instant
	verified  protocol.Verified
}

func keyOf(name string) protocol.PrivateKey { return protocol.KeyFromSeed(sha256.Sum256([]byte(name))) }

func newCast(t testing.TB, members int, address func() string) *cast {
	c := &cast{keys: map[string]protocol.PrivateKey{"ledger": keyOf("ledger")}, receiver: keyOf("receiver")}
	c.made, c.clock = map[protocol.PaymentID]protocol.Terms{}, func() protocol.Instant { return in(0) }
	c.network = &config.Directory{
		Format: config.Format, Ledgers: []config.Ledger{{ID: "L"}},
		Members: []config.Member{
			{Name: "ledger", Role: config.Replica, Ledger: "L", Key: keyOf("ledger").Public()},
			{Name: "wallet", Role: config.Wallet, Ledger: "L", Key: keyOf("wallet").Public()},
		},
	}
	var keys []protocol.PrivateKey
	for i := range members {
		keys = append(keys, keyOf(fmt.Sprint("notary ", i)))
	}
	slices.SortFunc(keys, func(a, b protocol.PrivateKey) int { return a.Public().Compare(b.Public()) })
	for i, key := range keys {
		name := fmt.Sprint("n", i)
		c.names, c.keys[name] = append(c.names, name), key
		c.committee.Members = append(c.committee.Members, firms.Member(key.Public()))
		c.network.Members = append(c.network.Members, config.Member{Name: name, Role: config.Notary, Key: key.Public(), Address: address(), Firm: firms.Entry(key, key.Public())})
	}
	if err := c.network.Index(); err != nil {
		t.Fatal(err)
	}
	return c
}

func (c *cast) config(name string) *config.Node {
	file := config.File{Name: name, Listen: c.network.Member(name).Address}
	return &config.Node{File: file, Key: c.keys[name], Network: c.network}
}

func (c *cast) terms(deadline protocol.Instant) protocol.Terms {
	c.payments++
	terms := protocol.Terms{
		Mode: protocol.Atomic, Committee: c.committee.ID(), Deadline: deadline,
		Receiver: c.receiver.Public().Key(), Details: protocol.Digest("test", &c.payments),
	}
	c.made[terms.ID()] = terms
	return terms
}

// submit returns a batch of one, which is fast unless its deadline is near. The last member is its carrier.
func (c *cast) submit(terms protocol.Terms, accept bool) *protocol.Submit {
	m := c.receiver.Submit(protocol.Response{Terms: terms, Accept: accept, Ledgers: []string{"L"}})
	m.Fast, m.Carrier = terms.Deadline.Sub(c.clock()) >= 400*time.Millisecond, len(c.names)-1
	return m
}

// batches gathers the answers of some Submits into as few as will hold them.
func (c *cast) batches(submits []*protocol.Submit, fast bool, carrier int) (batches []*protocol.Submit) {
	for some := range slices.Chunk(submits, protocol.MaxAnswers) {
		var responses []protocol.Response
		for _, m := range some {
			responses = append(responses, m.Responses()...)
		}
		m := c.receiver.Submit(responses...)
		m.Fast, m.Carrier = fast, carrier
		batches = append(batches, m)
	}
	return batches
}

// unsigned returns an acceptance with a false signature.
func unsigned(terms protocol.Terms) *protocol.Submit {
	m := &protocol.Submit{Signature: protocol.Signature{63: 0xff}}
	m.Fill([]protocol.Response{{Terms: terms, Accept: true}})
	return m
}

func termsOf(m *protocol.Submit) protocol.Terms  { return m.Terms(0) }
func idOf(m *protocol.Submit) protocol.PaymentID { return m.Verdicts()[0].Payment }
func proofOf(m *protocol.Submit) *protocol.Proof { return &protocol.Proof{Signature: m.Signature} }

// newTally returns that of a ledger which holds every payment.
func (c *cast) newTally() *verdicts.Tally { return verdicts.New(c.escrowOf, proofs.New(nil)) }

func (c *cast) escrowOf(id protocol.PaymentID) *book.Held {
	if c.escrows == nil {
		c.escrows = map[protocol.PaymentID]*book.Held{}
	}
	if c.escrows[id] == nil {
		c.escrows[id] = new(book.Held)
		c.escrows[id].Terms.Committee = c.committee.ID()
	}
	return c.escrows[id]
}

// addUp reports whether a message was for a ledger's tally.
func (c *cast) addUp(tally *verdicts.Tally, from string, message any) bool {
	voter := verdicts.Voter{Committee: &c.committee, Place: slices.Index(c.names, from)}
	switch m := message.(type) {
	case *protocol.Votes:
		tally.Votes(c.clock(), voter, m)
	case *protocol.Leaves:
		tally.Leaves(c.clock(), voter, m)
	default:
		return false
	}
	return true
}

// proves reports whether a ledger would settle on every one of some verdicts.
func (c *cast) proves(m *protocol.Verdicts) bool {
	for _, leaf := range m.Leaves {
		root, _ := leaf.Root()
		committee := &c.committee
		if c.other != nil && c.made[leaf.Payment].Committee == c.other.ID() {
			committee = c.other
		}
		checks, ok := m.Seal.Checks(root, committee)
		if leaf.Execute && leaf.Acceptance != nil {
			accepted, _ := leaf.Verdict().Answered(c.receiver.Public(), leaf.Acceptance)
			checks = append(checks, accepted)
		}
		if !ok || leaf.Execute != (leaf.Acceptance != nil) || !c.verified.All(checks) {
			return false
		}
	}
	return true
}

// A cluster is real notaries on real sockets, with disks that can lose power.
type cluster struct {
	*cast
	t     testing.TB
	disks []vfs.FS
	dirs  []string
	stops []func() error
	world func(member int, w *node.World)

	mesh      *link.Mesh
	tally     *verdicts.Tally
	chartered bool
	verdicts  map[protocol.PaymentID]bool
	arrived   func(protocol.PaymentID)
}

func newCluster(t testing.TB, members int) *cluster {
	c := &cluster{t: t, stops: make([]func() error, members), verdicts: map[protocol.PaymentID]bool{}}
	c.cast = newCast(t, members, func() string { return loopback.Address(t) })
	for range members {
		c.disks, c.dirs = append(c.disks, memdisk.New()), append(c.dirs, "/data")
	}
	c.tally = c.newTally()
	var err error
	if c.mesh, err = link.New(t.Context(), c.keys["ledger"], c.network); err != nil {
		t.Fatal(err)
	}
	return c
}

func (c *cluster) everyone() (members []int) {
	for i := range c.names {
		members = append(members, i)
	}
	return members
}

func (c *cluster) start(members ...int) {
	for _, i := range members {
		w := node.Real()
		if w.Disk = c.disks[i]; c.world != nil {
			c.world(i, &w)
		}
		ctx, cancel := context.WithCancel(context.Background())
		done := make(chan error, 1)
		settings := c.config(c.names[i])
		settings.Data = c.dirs[i]
		go func() { done <- notary.Run(ctx, settings, w) }()
		stop := sync.OnceValue(func() error { cancel(); return <-done })
		c.stops[i] = stop
		c.t.Cleanup(func() { _ = stop() })
	}
}

// kill cuts the power: the disks keep only what was synced by then.
func (c *cluster) kill(members ...int) {
	for _, i := range members {
		if disk, ok := c.disks[i].(*memdisk.Disk); ok {
			c.disks[i] = disk.CrashClone(vfs.CrashCloneCfg{})
		}
	}
	for _, i := range members {
		if err := c.stops[i](); err != nil {
			c.t.Errorf("n%d had stopped: %v", i, err)
		}
	}
}

func (c *cluster) send(m wire.Value, members ...int) {
	for _, i := range members {
		c.mesh.Send(c.names[i], m)
	}
}

// listen takes what arrives within a time, and checks it.
func (c *cluster) listen(d time.Duration, done func() bool) {
	c.mesh.Flush()
	for timeout := time.After(d); !done(); {
		select {
		case e := <-c.mesh.Urgent():
			c.mesh.Handle(e, c.receive)
		case <-timeout:
			return
		}
	}
}

func (c *cluster) receive(from string, message any) {
	switch m := message.(type) {
	case *protocol.Charters:
		for _, charter := range m.Charters {
			if c.chartered = true; !charter.Genuine() || time.Until(charter.Until.Time()) < time.Hour {
				c.t.Errorf("a bad charter: %+v", charter)
			}
		}
	case *protocol.Votes, *protocol.Leaves:
		c.addUp(c.tally, from, m)
		for _, made := range c.tally.Ready(in(0)).Certified {
			c.receive(from, made.Verdicts)
		}
	case *protocol.Verdicts:
		genuine := c.proves(m)
		for _, p := range m.Leaves {
			id := p.Payment
			before, known := c.verdicts[id]
			if !genuine || known && before != p.Execute {
				c.t.Errorf("a bad or contradictory certificate for %s", id)
			}
			if c.verdicts[id] = p.Execute; !known && c.arrived != nil {
				c.arrived(id)
			}
		}
	}
}

// until repeats itself, as wallets and ledgers do, until it has what it wants.
func (c *cluster) until(what string, say func(), done func() bool) {
	c.t.Helper()
	for start := time.Now(); !done(); c.listen(500*time.Millisecond, done) {
		if say(); time.Since(start) > 2*time.Minute {
			c.t.Fatalf("gave up waiting for %s", what)
		}
	}
}

func (c *cluster) found() {
	c.t.Helper()
	ctx, hangUp := context.WithCancel(c.t.Context())
	defer hangUp()
	c.until("a charter", func() {
		c.send(&protocol.WatchVerdicts{}, c.everyone()...)
		c.send(&protocol.WatchCharters{}, c.everyone()...)
		wallet, _ := link.New(ctx, keyOf("wallet"), c.network) // Afresh, since nobody follows its links.
		for _, name := range c.names {
			wallet.Send(name, &protocol.Found{Committee: c.committee})
		}
		wallet.Flush()
	}, func() bool { return c.chartered })
}

// expect keeps sending a message to some members until a payment has a verdict.
func (c *cluster) expect(terms protocol.Terms, execute bool, m wire.Value, members ...int) {
	c.t.Helper()
	id := terms.ID()
	delete(c.verdicts, id)
	c.until("a verdict", func() { c.send(m, members...) }, func() bool { _, ok := c.verdicts[id]; return ok })
	if c.verdicts[id] != execute {
		c.t.Fatalf("execute is %v, want %v", c.verdicts[id], execute)
	}
}

func in(d time.Duration) protocol.Instant { return protocol.InstantOf(time.Now().Add(d)) }

func ask(terms ...protocol.Terms) *protocol.Ask { return &protocol.Ask{Payments: terms} }

// pay makes a payment that should execute.
func (c *cluster) pay() protocol.Terms {
	c.t.Helper()
	terms := c.terms(in(time.Hour))
	c.expect(terms, true, c.submit(terms, true), c.everyone()...)
	return terms
}
