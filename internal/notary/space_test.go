package notary_test

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/internal/storage/space"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// The disks have a floor of 4 MiB, which gives a ration of 1,024 payments.
const (
	smallDisk = 32 << 20
	ration    = 1024
)

// A shortCommittee is a model whose members have readings of their disks.
type shortCommittee struct {
	*model
	short     []int
	verdicts  map[protocol.PaymentID]bool
	shortages map[string]*protocol.Shortage // The last that the ledger had from each.
}

func newShortCommittee(t *testing.T, short ...int) *shortCommittee {
	c := &shortCommittee{newModel(t, 4), short, map[protocol.PaymentID]bool{}, map[string]*protocol.Shortage{}}
	c.addLedger("X", 1)
	c.tamper = func(from, to string, message wire.Value) wire.Value {
		if echo, ok := message.(*protocol.Echo); ok && !echo.Answer && c.members[slices.Index(c.names, to)].core != nil {
			c.send(to, from, &protocol.Echo{Answer: true})
			return nil
		}
		return message
	}
	c.heard = func(from string, message wire.Value) {
		switch m := message.(type) {
		case *protocol.Shortage:
			c.shortages[from] = m
		case *protocol.Verdicts:
			for _, leaf := range m.Leaves {
				c.verdicts[leaf.Payment] = leaf.Execute
			}
		}
	}
	c.tell(&protocol.WatchVerdicts{Term: 1}, c.names...)
	c.pass(time.Second)
	return c
}

func (c *shortCommittee) pass(d time.Duration) {
	for range d / space.ReadEvery {
		for i, it := range c.members {
			reading := space.Reading{Free: smallDisk, Total: smallDisk}
			if slices.Contains(c.short, i) {
				reading.Free = 3 << 20
			}
			it.inbox = append(it.inbox, input{"", reading})
		}
		c.run(space.ReadEvery)
	}
}

// decides has a ledger ask some members about payments that are overdue, and counts those that get a verdict.
func (c *shortCommittee) decides(ledger string, payments []protocol.Terms, members ...string) (decided int) {
	for range 4 {
		for _, name := range members {
			c.askAll(ledger, name, payments, false)
		}
		c.pass(time.Second)
	}
	for _, terms := range payments {
		if _, ok := c.verdicts[terms.ID()]; ok {
			decided++
		}
	}
	return decided
}

func TestACommitteeShortOfSpaceRationsDustAndDecidesWhatIsHeld(t *testing.T) {
	c := newShortCommittee(t, 0, 1)
	if s := c.members[0].core.Status(); !s.DiskFull || s.Willing {
		t.Errorf("its status is %+v", s)
	}
	for _, name := range c.names {
		if m := c.shortages[name]; m == nil || !slices.Contains(m.Closed, c.committee.ID()) {
			t.Errorf("%s has told the ledger %+v", name, m)
		}
	}
	// The two that have space could decide dust by themselves, and the others would have to file it.
	if dust := c.decides("X0", c.lapses(2*ration), "n2", "n3"); dust > ration {
		t.Errorf("%d made-up payments were decided, on a ration of %d", dust, ration)
	}
	accepted := c.terms(c.now.Add(time.Minute))
	for _, name := range c.names {
		c.send("wallet", name, c.submit(accepted, true))
	}
	if refunds := c.decides("ledger", c.lapses(50), c.names...); refunds != 50 || !c.verdicts[accepted.ID()] {
		t.Errorf("%d of 50 honest refunds were decided; the acceptance executed: %v", refunds, c.verdicts[accepted.ID()])
	}

	c.short = nil
	c.pass(6 * time.Second)
	if decided := c.decides("X0", c.lapses(ration), c.names...); decided != ration || !c.members[0].core.Status().Willing {
		t.Errorf("with space again, %d of %d are decided, and its status is %+v", decided, ration, c.members[0].core.Status())
	}
}

func TestOneMemberThatIsShortClosesItsCommitteeOnlyIfAnotherIsDown(t *testing.T) {
	c := newShortCommittee(t, 0)
	c.pass(6 * time.Second)
	if m := c.shortages["n0"]; len(c.shortages) != 1 || m == nil || !m.Short || len(m.Closed) > 0 {
		t.Errorf("the ledger has been told %+v", c.shortages)
	}
	if decided := c.decides("X0", c.lapses(ration), c.names...); decided != ration {
		t.Errorf("%d of %d are decided", decided, ration)
	}
	c.kill(1)
	c.pass(6 * time.Second)
	if m := c.shortages["n2"]; m == nil || len(m.Closed) != 1 {
		t.Errorf("with another member down, n2 has told the ledger %+v", m)
	}
}

// The ledger divides its share among its senders, so it must be told just what is left of that.
func TestALedgerIsToldWhatIsLeftOfItsRation(t *testing.T) {
	c := newShortCommittee(t, 0, 1)
	c.decides("ledger", c.lapses(ration/4), c.names...)
	left := ration
	for _, name := range c.names {
		m := c.shortages[name]
		if !slices.Contains(m.Rationed, c.committee.ID()) || m.Ration != ration/4 {
			t.Fatalf("%s has told the ledger %+v", name, m)
		}
		left = min(left, m.Ration)
	}
	if refunds := c.decides("ledger", c.lapses(left), c.names...); refunds != left || c.shortages["n2"].Ration != 0 {
		t.Errorf("%d of %d refunds were decided, and n2 then says %+v", refunds, left, c.shortages["n2"])
	}
}

// So does a wallet.
func TestAWalletIsToldWhatIsLeftOfItsRation(t *testing.T) {
	c := newShortCommittee(t, 0, 1)
	tamper, left := c.tamper, map[string]int{}
	c.tamper = func(from, to string, message wire.Value) wire.Value {
		if m, ok := message.(*protocol.Shortage); ok && to == "wallet" && slices.Contains(m.Rationed, c.committee.ID()) {
			left[from] = m.Ration
		}
		return tamper(from, to, message)
	}
	for _, name := range c.names {
		c.send("wallet", name, &protocol.WatchCharters{})
	}
	c.pass(time.Second)
	share, executed := left["n2"], 0
	for i := range share {
		terms := c.terms(c.now.Add(time.Minute))
		for _, name := range c.names {
			c.send("wallet", name, c.submit(terms, true))
		}
		if i%64 == 63 {
			c.pass(time.Second)
		}
	}
	c.pass(4 * time.Second)
	for _, execute := range c.verdicts {
		if execute {
			executed++
		}
	}
	if len(left) != len(c.names) || share != ration/2 || executed != share || left["n2"] != 0 {
		t.Errorf("of a share of %d, %d executed, and it is then told %v", share, executed, left)
	}
}

func TestQuestionsCannotSpendTheRationThatAWalletWasToldOf(t *testing.T) {
	c := newShortCommittee(t, 0, 1)
	c.addLedger("Y", 1)
	for _, ledger := range []string{"X0", "Y0", "ledger"} {
		c.decides(ledger, c.lapses(ration), c.names...)
	}
	accepted := c.acceptAll(ration/2, protocol.MaxAnswers, c.now.Add(time.Second))
	c.pass(4 * time.Second)
	if unpaid := slices.DeleteFunc(accepted, func(p protocol.Terms) bool { return c.verdicts[p.ID()] }); len(unpaid) > 0 {
		t.Errorf("%d of the wallet's share of %d were not executed", len(unpaid), ration/2)
	}
	c.acceptAll(ration, protocol.MaxAnswers, c.now.Add(time.Second))
	if c.pass(time.Second); c.members[2].core.Status().Seats[0].DroppedAnswers < ration/2 {
		t.Errorf("a wallet that ignores its share is not held to it: %+v", c.members[2].core.Status().Seats[0])
	}
}

// Any replica may be the next to lead, and would otherwise ask about all the dust before it was told.
func TestEveryReplicaIsToldOfTheRationEvenWithNoLeader(t *testing.T) {
	c := newShortCommittee(t, 0, 1)
	c.addLedger("Y", 3)
	c.send("Y0", "n2", &protocol.WatchVerdicts{Term: 1})
	c.pass(time.Second)
	c.members[2].inbox = append(c.members[2].inbox, input{"Y0", node.Down{}})
	c.pass(time.Second)
	told, tamper := false, c.tamper
	c.tamper = func(from, to string, message wire.Value) wire.Value {
		if m, ok := message.(*protocol.Shortage); ok && to == "Y2" && m.Ration > 0 {
			told = true
		}
		return tamper(from, to, message)
	}
	if c.pass(time.Second); !told {
		t.Error("a follower is not told")
	}
}
