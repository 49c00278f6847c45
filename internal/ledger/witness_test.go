package ledger

import (
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

func (m *member) sight(p *protocol.Prepare) *protocol.Sighting {
	return m.ask(&protocol.Probe{Escrow: p.On("L"), Payment: p.Terms.ID()}).Body.(*protocol.Sighting)
}

func TestAProbeShowsABreakInServiceAndNothingLess(t *testing.T) {
	c := newCluster(t, 1, 0).up()
	wallet, p := c.member("wallet"), escrow(protocol.Universal, slot("carol", "k"), "2", c.now.Add(time.Hour))
	began := wallet.sight(p).Since
	c.pass(10 * time.Second)
	c.pay(1)
	if since := wallet.sight(p).Since; began == 0 || since != began {
		t.Errorf("it has served since %v, and says %v", began, since)
	}
	hung := c.now
	c.leader().slowDisk = 2 * time.Second
	c.pay(2)
	if since := wallet.sight(p).Since; since.Sub(hung) < time.Second {
		t.Errorf("its disk hung for 2 s, and it says that it has served since %v into that", since.Sub(hung))
	}
}

func TestAProbeShowsThatASlotIsFilledOnceItsPayerHasFoundItSo(t *testing.T) {
	for _, by := range []string{"void", "prepare"} {
		c := newCluster(t, 1, 0).up()
		wallet, carol := c.member("wallet"), c.member("carol")
		old := escrow(protocol.Universal, slot("carol", "k"), "2", c.now.Add(time.Hour))
		carol.ok(old)
		carol.ok(old)
		repeat := *old
		repeat.Terms.Deadline++
		if s := wallet.sight(&repeat); s.Found || s.Filled != 0 {
			t.Errorf("one who only guesses at the slot is shown %+v", s)
		}
		if by == "void" {
			carol.ask(&protocol.Void{Slot: old.Slot})
		} else {
			carol.want(protocol.KeyReused, &repeat)
		}
		if s := wallet.sight(&repeat); s.Found || s.Crowded || s.Filled != wallet.sight(old).PreparedAt {
			t.Errorf("after a %s it shows %+v", by, s)
		}
	}
}

func TestAPauseOfEveryReplicaIsABreakUntilItsEnd(t *testing.T) {
	c := newCluster(t, 3, 0).up()
	wallet, p := c.member("wallet"), escrow(protocol.Universal, slot("carol", "k"), "2", c.now.Add(time.Hour))
	wallet.sight(p)
	end := c.now.Add(5 * time.Second)
	for _, h := range c.allBut(nil) {
		h.paused = end
	}
	c.pass(6 * time.Second)
	if since := wallet.sight(p).Since; since < end {
		t.Errorf("it says that it has served since %v before the pause ended", end.Sub(since))
	}
}

func TestALedgerWhoseLinksHaveAllEndedShowsABreak(t *testing.T) {
	c := newCluster(t, 1, 0).up()
	wallet, p := c.member("wallet"), escrow(protocol.Universal, slot("carol", "k"), "2", c.now.Add(time.Hour))
	wallet.sight(p)
	c.round(c.leader(), wallet.host.name, node.Down{})
	c.pass(5 * time.Second)
	if served := c.now.Sub(wallet.sight(p).Since); served > time.Second {
		t.Errorf("nobody could reach it for 5 s, and it says that it has served for %v", served)
	}
}

func TestALedgerThatHearsButIsNotHeardShowsABreak(t *testing.T) {
	for _, heard := range []bool{true, false} {
		c := newCluster(t, 1, 0).up()
		wallet, p := c.member("wallet"), escrow(protocol.Universal, slot("carol", "k"), "2", c.now.Add(time.Hour))
		wallet.sight(p)
		c.round(c.leader(), wallet.host.name, &protocol.Watch{})
		began := c.now
		if !heard {
			wallet.host.paused = c.now.Add(3 * time.Second)
		}
		for range 60 {
			c.round(c.leader(), wallet.host.name, &protocol.Hello{})
			c.pass(50 * time.Millisecond)
		}
		if since := wallet.sight(p).Since.Sub(began); heard && since > 0 || !heard && since < 2*time.Second {
			t.Errorf("it was heard for 3 s: %v. It says that it has served since %v into them", heard, since)
		}
	}
}

// The wallet is down. One connector goes on using the ledger, and forty others watch it and answer nothing.
func TestSilentWatchersMakeUpNoBreakAtABusyLedger(t *testing.T) {
	c := newCluster(t, 1, 0).up()
	carol, p := c.member("carol"), escrow(protocol.Universal, slot("carol", "k"), "2", c.now.Add(time.Hour))
	c.openColluders()
	for _, name := range append([]string{"carol"}, colluders...) {
		c.member(name).sight(p)
		c.round(c.leader(), name, &protocol.Watch{})
	}
	for _, name := range colluders {
		c.hosts[name].paused = c.now.Add(time.Hour)
	}
	began := c.now
	for range 100 {
		c.pass(50 * time.Millisecond)
		if since := carol.sight(p).Since; since > began {
			t.Fatalf("it shows a break after %v", since.Sub(began))
		}
	}
}
