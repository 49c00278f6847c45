package ledger

import (
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/replication"
	"example.com/relay/internal/node"
	"example.com/relay/internal/notary/register"
	"example.com/relay/internal/notary/store"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A registrar is the part of a notary that every cluster has, whether or not a test starts that notary.
type registrar struct {
	*register.Register
	rows map[string][]byte
	out  node.Outbox
	down bool
}

func (g *registrar) Get(key []byte) []byte { return g.rows[string(key)] }

func (g *registrar) Write(changes ...store.Change) {
	for _, c := range changes {
		g.rows[string(c.Key)] = c.Value
	}
}

func (g *registrar) restart() { g.Register = register.New(g, &g.out, func(then func()) { then() }) }

func (h *host) asRegistrar() *registrar {
	if h.registrar == nil {
		h.registrar = &registrar{rows: map[string][]byte{}}
		h.registrar.restart()
	}
	return h.registrar
}

// register carries a message to a registrar. It draws on no randomness, so the rest of a seed's run does not depend on it.
func (c *cluster) register(from, to *host, m wire.Value) bool {
	switch m.(type) {
	case *protocol.Lodge, *protocol.Recall:
	default:
		return false
	}
	g, life := to.asRegistrar(), from.life
	if g.down || from.cut {
		return true
	}
	c.after(c.trip+to.far, func() {
		g.Step(c.now, c.directory.Member(from.name), m)
		g.Save(c.now)
		for _, e := range g.out.Take().Send {
			if from.life == life {
				c.later(from, c.trip+to.far, func() { c.round(from, to.name, e.Message) })
			}
		}
	})
	return true
}

func (c *cluster) setRegistrarsDown(down bool, names ...string) {
	if names == nil {
		names = c.directory.Names(config.Notary)
	}
	for _, name := range names {
		c.hosts[name].asRegistrar().down = down
	}
}

// wipeRegistrars leaves a ledger's callers as its only witnesses.
func (c *cluster) wipeRegistrars() {
	for _, name := range c.directory.Names(config.Notary) {
		c.hosts[name].registrar = nil
	}
}

// withDisksGoneBack starts every replica on a disk that lacks three transfers. No caller that saw those is up.
func withDisksGoneBack(c *cluster) {
	c.pay(2)
	c.pass(time.Second)
	old := c.backUp()
	c.pay(3)
	c.pass(2 * time.Second)
	c.kill(c.hosts["wallet"])
	c.goBack(old)
}

func (c *cluster) haltedByARegistrar() bool {
	return !slices.ContainsFunc(c.replicas, func(h *host) bool { return !c.directory.Is(h.replica.Status().HaltedBy, config.Notary) })
}

func TestALedgerThatHasGoneBackServesNobodyHoweverLateItsRegistrarsAnswer(t *testing.T) {
	forEachSize(t, func(c *cluster) {
		withDisksGoneBack(c)
		c.setRegistrarsDown(true)
		c.hosts["n0"].registrar = nil // It is up, and knows nothing.
		unanswered := c.unanswered("wallet", "1")
		c.pass(time.Minute)
		if why := c.leader().replica.Unready(); !errors.Is(why, errUnwitnessed) {
			c.t.Errorf("its leader says %v", why)
		}
		c.restart(c.leader(), c.leader().disk) // The next has been running for long, and must wait all the same.
		c.pass(time.Minute)
		c.hosts["n3"].registrar.restart()
		c.setRegistrarsDown(false, "n3")
		if c.await("every replica to stop", 10*time.Second, c.haltedByARegistrar); !unanswered() {
			c.t.Error("it has served")
		}
		c.setRegistrarsDown(false)
		c.restore(c.replicas[0].backUp(), RestoreOptions{})
		c.up().pay(1)
	})
}

func TestAfterAPowerCutAQuorumOfRegistrarsOrEveryCallerOrTheOperatorIsEnough(t *testing.T) {
	t.Parallel()
	for _, enough := range []string{"registrars", "callers", "operator"} {
		c := newCluster(t, 3, 0).up()
		c.pay(1)
		c.pass(2 * time.Second)
		o := c.options
		switch c.setRegistrarsDown(true); enough {
		case "registrars":
			c.setRegistrarsDown(false, "n0", "n1", "n2", "n3")
		case "callers":
			c.member("carol").ok(&protocol.GetBalance{Account: "carol"})
		case "operator":
			o.Vouched = true
		}
		for _, h := range c.replicas {
			c.powerOff(h, 0)
		}
		for _, h := range c.replicas {
			c.startWith(h, o)
		}
		unanswered := c.unanswered("wallet", "1")
		if c.pass(5 * time.Second); unanswered() {
			t.Errorf("with the word of the %s it does not serve", enough)
		}
	}
}

func TestRestartsInTurnNeedNoRegistrar(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	c.setRegistrarsDown(true)
	for range 6 {
		c.restart(c.leader(), c.leader().disk)
		c.up().pay(1)
	}
}

func TestARegistrarThatForgesAHeadStopsNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	c.pay(1)
	c.pass(2 * time.Second)
	genuine := *c.leader().replica.leader.signedHead()
	forged := genuine
	forged.Index, forged.Cursor = 1<<40, 1<<40
	c.hosts["n0"].registrar.Step(c.now, c.directory.Member("L/0"), &protocol.Lodge{Head: &forged, After: genuine.Head})
	for _, h := range c.replicas {
		c.kill(h)
	}
	for _, h := range c.replicas[:2] {
		c.startWith(h, Options{Vouched: true})
	}
	c.pay(1)
	c.wantBalance("1", opening-2, 0)
}

// Two replicas confirm a transfer. One of them is then down, and the operator vouches for an old disk of the other.
func TestAVouchThatTheRegistrarsRefuteLeavesTheTransferToTheReplicaThatHasIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	c.pay(1)
	c.pass(time.Second)
	leader, behind := c.leader(), c.follower()
	stale := c.without(leader, behind)[0]
	old := stale.backUp()
	c.kill(behind)
	c.pay(5)
	c.wantBalance("1", opening-6, 0)
	for _, h := range []*host{c.hosts["wallet"], leader, stale} {
		c.kill(h)
	}
	stale.disk = old
	c.startWith(stale, Options{Vouched: true})
	c.startWith(behind, Options{Vouched: true})
	c.wantWaiting(replication.ErrVouchRefuted, stale, behind)
	c.start(leader)
	c.up().wantBalance("1", opening-6, 0)
}

// The machines that a majority have left are started with a false word, while the ledger serves from the new site.
func TestOldMachinesThatAreWronglyVouchedForAreStoppedByTheRegistrars(t *testing.T) {
	t.Parallel()
	oldSite, newSite := newCluster(t, 3, 0).up(), newCluster(t, 3, 0).up()
	left := oldSite.moveInTurn(oldSite.replicas[:2])
	newSite.moveInTurn(newSite.replicas[:2])
	newSite.sever(newSite.replicas[2])
	newSite.pay(1)
	newSite.pass(2 * time.Second)
	oldSite.kill(oldSite.hosts["wallet"])
	for _, name := range newSite.directory.Names(config.Notary) {
		oldSite.hosts[name].registrar = newSite.hosts[name].asRegistrar()
	}
	for _, h := range oldSite.replicas {
		oldSite.kill(h)
	}
	clear(oldSite.leaders)
	for i, h := range oldSite.replicas[:2] {
		h.place, h.disk = "", left[i]
		oldSite.startWith(h, Options{OldMachinesOff: true})
	}
	oldSite.start(oldSite.replicas[2])
	unanswered := oldSite.unanswered("wallet", "1")
	if oldSite.pass(20 * time.Second); !unanswered() || !oldSite.haltedByARegistrar() {
		t.Error("the old site serves")
	}
	newSite.pay(1)
}
