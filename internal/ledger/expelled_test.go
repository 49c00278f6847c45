package ledger

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/directory"
	"example.com/relay/internal/ledger/native/restore"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// admitCarol has the keeper admit or expel her, and the replicas install that.
func (c *cluster) admitCarol(admitted bool) {
	keeper, carol := keyOf("keeper"), directory.Edit(protocol.Entry{Name: "carol", Role: protocol.ConnectorRole}, keyOf("identity of carol"))
	carol.Add(protocol.Node{Name: "carol"}, keyOf("carol"))
	next := &config.Directory{Format: config.Format, Signed: c.directory.Signed, Members: slices.Clone(c.directory.Members), Ledgers: slices.Clone(c.directory.Ledgers)}
	next.Ledgers[0].Replicas, next.Ledgers[0].Wallet = nil, ""
	if next.Members = slices.DeleteFunc(next.Members, func(m config.Member) bool { return m.Name == "carol" }); admitted {
		next.Members = append(next.Members, config.Member{Name: "carol", Role: config.Connector, Key: pub("carol")})
	}
	register := next.Signed
	if register == nil {
		register = directory.New(keeper.Public(), nil)
		var err error
		register, err = register.With(&protocol.Directory{
			Admissions: []protocol.Admission{register.Admission(keeper, "carol", carol.Identity, true)}, Entries: []protocol.Entry{carol.Sign()},
		}, directory.Operator)
		must(c.t, err)
	}
	register, err := register.With(&protocol.Directory{Admissions: []protocol.Admission{register.Admission(keeper, "carol", carol.Identity, admitted)}}, directory.Operator)
	must(c.t, err)
	next.Signed = nil
	must(c.t, next.Index())
	next.Signed, c.directory = register, next
	for _, h := range c.replicas {
		c.reload(h, next)
	}
	c.pass(time.Second)
}

// restoreFrom is restoreNow for an earlier backup, with the word of the members that know the directory.
func (c *cluster) restoreFrom(backup func() protocol.EraID) protocol.EraID {
	era := backup()
	c.up()
	for _, name := range colluders {
		c.member(name).ok(&protocol.Reconciled{Era: era, Finished: true})
	}
	for _, name := range []string{"wallet", "n0", "n1", "n2"} {
		c.round(c.leader(), name, node.Covered{})
	}
	c.pass(time.Second)
	return era
}

// backUpNow returns what restores that backup.
func (c *cluster) backUpNow() func() protocol.EraID {
	c.pay(1)
	backup := c.leader().backUp()
	return func() protocol.EraID { return c.restore(backup, RestoreOptions{}).ID }
}

func TestAnExpulsionEndsNoDoubtAboutALostKey(t *testing.T) {
	t.Parallel()
	for _, when := range []string{"in the lost window", "again in the lost window", "while the ledger is shut", "after the waiver"} {
		c := newCluster(t, 1, 0).up()
		if when == "again in the lost window" {
			c.admitCarol(false)
			c.admitCarol(true)
		}
		backup := c.backUpNow()
		if when == "in the lost window" || when == "again in the lost window" {
			c.admitCarol(false)
		}
		era := c.restoreFrom(backup)
		if when == "while the ledger is shut" {
			c.admitCarol(false)
		}
		if p := c.leader().replica.progress(); p.Open || !slices.Equal(p.Awaited, []string{"carol"}) {
			t.Fatalf("with an expulsion %s, the ledger reports %+v", when, p)
		}
		c.member("operator").ok(&protocol.Waive{Era: era, Connector: "carol"})
		if c.pass(time.Second); when == "after the waiver" {
			c.admitCarol(false)
		}
		repeat := escrow(protocol.Universal, protocol.SlotOf("1", "rent"), "2", c.now.Add(time.Minute))
		c.member("wallet").want(protocol.Unavailable, repeat)
		c.member("operator").ok(&protocol.Waive{Era: era, Connector: restore.UnknownKeys})
		c.member("wallet").ok(repeat)
		if c.pass(time.Second); !c.leader().replica.book.Window().Finished {
			t.Errorf("with an expulsion %s, reconciling does not finish: %+v", when, c.leader().replica.progress())
		}
	}
}

func TestARestoreDoesNotWaitForAConnectorThatItsBackupHasAsExpelled(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).up()
	c.admitCarol(false)
	c.pass(untilCheckpoint)
	c.restoreFrom(c.backUpNow())
	if p := c.leader().replica.progress(); !p.Open || len(p.Awaited)+len(p.Unfinished) > 0 {
		t.Errorf("the ledger reports %+v", p)
	}
}
