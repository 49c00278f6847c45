package sim

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

// TestGeneratedBoundsCoverAFailoverOfASlowLedger takes the bounds that `relay init` publishes for a file's commit_ms, and makes
// commits take just that long. A receiver claims at the last moment, and each ledger loses its leader once. The connector must be paid.
func TestGeneratedBoundsCoverAFailoverOfASlowLedger(t *testing.T) {
	bugs.Open(t, 10, bugs.Always)
	for _, c := range []slowFailoverCase{
		{commit: 0, failovers: true, restart: true},               // A control.
		{commit: 8 * time.Second, restart: true},                  // A control.
		{commit: 3 * time.Second, failovers: true, restart: true}, // A control, with a second to spare.
		{commit: 6 * time.Second, failovers: true, restart: true},
		{commit: 8 * time.Second, failovers: true},
	} {
		t.Run(fmt.Sprintf("commits of %v, failovers %v, restart %v", c.commit, c.failovers, c.restart), c.play)
	}
}

type slowFailoverCase struct {
	commit    time.Duration // The file's commit_ms, and what each commit really takes.
	failovers bool          // Each ledger's leader is paused, once.
	restart   bool          // The connector is killed, and is back in 0.9 s.
}

// generated returns what `relay init` writes for ledgers whose commits take that long.
func (c slowFailoverCase) generated(t *testing.T) (bounds protocol.Bounds, downtime time.Duration) {
	file, err := local.ParseSpec(fmt.Appendf(nil, `{"format": 1, "bounds": {"message_ms": 100, "commit_ms": %d, "skew_ms": 50, "down_ms": 0},
	 "ledgers": [
	  {"id": "A", "asset": "AAA", "scale": 0, "replicas": 3, "customers": 2, "balance": 100000, "trust": "all"},
	  {"id": "B", "asset": "BBB", "scale": 0, "replicas": 3, "customers": 2, "balance": 100000, "trust": "all"}],
	 "notaries": [{"id": "N0"}, {"id": "N1"}, {"id": "N2"}, {"id": "N3"}],
	 "trust": {"all": {"notaries": ["N0", "N1", "N2", "N3"], "f": 1}},
	 "connectors": [{"id": "C", "trust": "all", "accounts": {"A": 0, "B": 100000}, "pairs": [{"from": "A", "to": "B", "rate": [1, 1], "fee": 1}]}]}`, c.commit/ms))
	if err != nil {
		t.Fatal(err)
	}
	network, err := local.Create(filepath.Join(t.TempDir(), "net"), file, local.Options{FirstPort: 20000}) // Nothing is started.
	if err != nil {
		t.Fatal(err)
	}
	defer network.Close()
	connector, err := network.Config("C")
	if err != nil {
		t.Fatal(err)
	}
	return connector.Network.Ledger("A").Bounds(), connector.Connector.Downtime.Duration
}

func (c slowFailoverCase) play(t *testing.T) {
	s := &spec{notaries: []string{"N0", "N1", "N2", "N3"}, latency: 4 * ms, sync: 2 * ms, block: 20 * ms}
	s.bounds, s.downtime = c.generated(t)
	all := trust{s.notaries, 1}
	s.ledgers = []ledgerSpec{{id: "A", replicas: 3, trust: all}, {id: "B", replicas: 3, trust: all}}
	s.connectors = []connectorSpec{{name: "c", ledgers: []string{"A", "B"}, rate: [2]uint64{1, 1}, fee: 1, money: 100_000, trust: all}}

	w := newWorld(rand.New(rand.NewPCG(1, 0)), nil)
	defer w.close()
	defer func() {
		if err := asError(recover()); err != nil {
			t.Fatal(err)
		}
	}()
	var gap time.Duration
	var onNews, onClaim func()
	once := func(f *func()) {
		if do := *f; do != nil {
			*f = nil
			w.after(0, do)
		}
	}
	told := func(to string, escrows []protocol.Escrow) {
		if to == "c" && len(escrows) > 0 && escrows[0].State == protocol.Executed {
			once(&onNews)
		}
	}
	paused := map[string]protocol.Instant{}
	w.listener = func(from *machine, e node.Envelope) {
		switch m := e.Message.(type) {
		case *protocol.Listing:
			if from.Name == "c" {
				gap = m.Pairs[0].Gap
			}
		case *protocol.Leading: // A leader says this once it has committed an entry.
			if since := paused[from.Ledger]; since != 0 && m.Term != 0 {
				delete(paused, from.Ledger)
				t.Logf("%s committed again %v after it lost its leader, and publishes %v", from.Ledger, w.now.Sub(since), s.bounds.Failover)
			}
		case *protocol.Changes:
			told(e.To, m.Escrows)
		case *protocol.Reply:
			if page, ok := m.Body.(*protocol.Page); ok {
				told(e.To, page.Escrows)
			}
		case *protocol.Request:
			if _, claim := m.Body.(*protocol.Claim); claim && from.Name == "c" {
				once(&onClaim)
			}
		}
	}
	w.audit.untimely, w.audit.beyondBounds = true, true // So that the verdict is this test's own.
	w.open(s)
	w.runUntil(w.now.Add(warmUp))
	w.slowCommits(c.commit, "A")
	w.slowCommits(c.commit, "B")

	// A's wallet pays itself on B, through c, with the gap that c lists.
	w.named[walletOf("B")].kill(kept) // It is in league with the payer, and hands nothing back.
	connector, payer := w.named["c"], &theft{machine: w.named[walletOf("A")], name: "as late as may be"}
	expiry, slot := w.now.Add(40*time.Second), protocol.Slot{Payer: "0", Key: protocol.KeyOf(payer.name)}
	terms := protocol.Terms{Mode: protocol.Universal, Deadline: expiry, Receiver: payer.key().Public().Key()}
	in, out := slot.On("A"), slot.On("A").Onward("c").On("B")
	leg := &protocol.Leg{Out: protocol.Hop{Ledger: "B", Payee: "0", Amount: 30_000, Expiry: expiry}, Destination: "B"}
	letter := protocol.NewPostbox(payer.key()).Seal(connector.Reader(w.now), terms.ID(), in, leg)
	w.bySlot[slot.Key] = payer.order(&terms)
	w.audit.facts(terms.ID()).accepted = w.now
	payer.command("A", &protocol.Prepare{
		Slot: slot, Payee: "c", Amount: 30_001, Terms: terms, Expiry: expiry.Add(gap),
		Route: protocol.Route{Origin: payer.Name, Letters: [][]byte{letter, []byte("for nobody")}},
	})
	payer.command("B", &protocol.GetStatus{}) // It makes its links in good time.
	w.runUntil(expiry.Add(-30 * ms))
	if e := w.audit.escrows[out]; e == nil || e.State != protocol.Prepared {
		t.Fatal("the set-up is wrong: c has not forwarded")
	}

	pause := func(ledger string) { paused[ledger] = w.now; w.freeze(w.leader(ledger)) }
	payer.command("B", &protocol.Claim{Escrow: out, Signature: payer.key().Sign(terms.ID().Acceptance())})
	if c.failovers {
		w.after(max(c.commit, 7*ms), func() { pause("B") }) // The followers have the claim, and the leader is about to commit it.
		onClaim = func() { pause("A") }                     // The connector's claim is on its way.
	}
	if c.restart {
		onNews = func() {
			connector.kill(kept)
			w.after(900*ms, connector.start)
		}
	}
	w.runUntil(expiry.Add(gap + 4*c.commit + 10*time.Second))

	paid, owed := w.audit.escrows[out], w.audit.escrows[in]
	t.Logf("the gap is %v. c's escrow on B: %s. Its escrow on A: %s, %v after that one's expiry", gap, paid.State, owed.State, owed.SettledAt.Sub(expiry))
	if paid.State != protocol.Executed {
		t.Fatal("the set-up is wrong: the receiver was not paid")
	}
	if owed.State != protocol.Executed {
		t.Errorf("PROMISE 2 BROKEN: c paid %d on B and lost its %d on A, though no commit took longer than the network's file says", paid.Amount, owed.Amount)
	}
}
