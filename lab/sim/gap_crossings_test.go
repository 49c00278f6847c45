package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// A crossingCase takes a connector and its two ledgers close to their published bounds, and never past one.
type crossingCase struct {
	bounds   protocol.Bounds
	downtime time.Duration // What the connector allows itself.

	message, commit      time.Duration // What each really takes.
	outage               time.Duration // For how long the connector is really down, once, if at all.
	failoverA, failoverB bool          // That ledger's leader is paused, once.
}

// TestTheGapCoversDelaysThatAreWithinTheBounds has A's wallet pay itself on B, through c, with exactly the gap that c lists.
// It claims just before the outgoing escrow expires. Promise 2 says that c is then paid.
func TestTheGapCoversDelaysThatAreWithinTheBounds(t *testing.T) {
	slow.Medium(t)
	keygen := protocol.Bounds{Message: 250 * ms, Commit: 500 * ms, Failover: 1500 * ms, Skew: 100 * ms} // As `relay keygen ledger` writes them.
	remote := protocol.Bounds{Message: 1000 * ms, Commit: 250 * ms, Failover: 1500 * ms, Skew: 50 * ms}
	for _, test := range []struct {
		name string
		crossingCase
	}{
		{"control: keygen's bounds, the same faults on a quick network", crossingCase{keygen, 5 * time.Second, 0, 0, 4900 * ms, true, true}},
		{"control: keygen's bounds, the same delays and no fault", crossingCase{keygen, 5 * time.Second, 240 * ms, 450 * ms, 0, false, false}},
		{"keygen's bounds, an outage and a failover on each ledger", crossingCase{keygen, 5 * time.Second, 240 * ms, 450 * ms, 4900 * ms, true, true}},
		{"control: a remote connector and no fault", crossingCase{remote, time.Second, 990 * ms, 0, 0, false, false}},
		{"a remote connector that is never down, and a failover on each ledger", crossingCase{remote, time.Second, 990 * ms, 0, 0, true, true}},
		{"a remote connector that restarts at once, and no failover", crossingCase{remote, time.Second, 990 * ms, 0, 50 * ms, false, false}},
	} {
		t.Run(test.name, test.play)
	}
}

// TestTheGapCoversEveryDelayAtItsBound has all three faults at once. A ledger of one replica fails over by restarting, so its link must be made anew.
func TestTheGapCoversEveryDelayAtItsBound(t *testing.T) {
	slow.Medium(t)
	for _, bounds := range []protocol.Bounds{
		{Message: 100 * ms, Commit: 250 * ms, Failover: 1500 * ms, Skew: 50 * ms},
		{Message: 900 * ms, Commit: 250 * ms, Failover: 1500 * ms},
		{Message: 100 * ms, Commit: 3000 * ms, Failover: 4000 * ms},
	} {
		for _, replicas := range []int{1, 3} {
			c := crossingCase{bounds, time.Second, bounds.Message - 10*ms, bounds.Commit - 50*ms, time.Second, true, true}
			if replicas == 1 {
				c.commit = 0 // The simulator slows commits at the followers.
			}
			t.Run(fmt.Sprintf("%+v, %d replicas", bounds, replicas), func(t *testing.T) { c.playWith(t, replicas) })
		}
	}
}

func (c crossingCase) play(t *testing.T) { c.playWith(t, 3) }

func (c crossingCase) playWith(t *testing.T, replicas int) {
	w := newWorld(rand.New(rand.NewPCG(1, 0)), nil)
	defer w.close()
	defer func() {
		if err := asError(recover()); err != nil {
			t.Fatal(err)
		}
	}()
	s := &spec{notaries: []string{"N0", "N1", "N2", "N3"}, downtime: c.downtime, latency: 4 * ms, sync: 2 * ms, block: 20 * ms, bounds: c.bounds}
	all := trust{s.notaries, 1}
	s.ledgers = []ledgerSpec{{id: "A", replicas: replicas, trust: all}, {id: "B", replicas: replicas, trust: all}}
	s.connectors = []connectorSpec{{name: "c", ledgers: []string{"A", "B"}, rate: [2]uint64{1, 1}, fee: 1, money: 100_000, trust: all}}

	var gap time.Duration
	var onNews, onClaim func()
	told := func(escrows []protocol.Escrow) {
		if len(escrows) > 0 && escrows[0].State == protocol.Executed && onNews != nil {
			onNews()
			onNews = nil
		}
	}
	paused := map[string]protocol.Instant{} // Since when each ledger has had no leader.
	w.listener = func(from *machine, e node.Envelope) {
		switch m := e.Message.(type) {
		case *protocol.Listing:
			if from.Name == "c" {
				gap = m.Pairs[0].Gap
			}
		case *protocol.Leading: // A leader says this once it has committed an entry.
			if since := paused[from.Ledger]; since != 0 && m.Term != 0 {
				delete(paused, from.Ledger)
				took := w.now.Sub(since)
				if t.Logf("%s committed again %v after it lost its leader", from.Ledger, took); took > c.bounds.Failover {
					t.Fatal("the set-up is wrong: that is beyond its bound")
				}
			}
		case *protocol.Changes:
			if e.To == "c" {
				told(m.Escrows)
			}
		case *protocol.Reply:
			if page, ok := m.Body.(*protocol.Page); ok && e.To == "c" {
				told(page.Escrows)
			}
		case *protocol.Request:
			if _, claim := m.Body.(*protocol.Claim); claim && from.Name == "c" && onClaim != nil {
				onClaim()
				onClaim = nil
			}
		}
	}
	w.audit.untimely, w.audit.beyondBounds = true, true // So that the verdict is this test's own.
	w.open(s)
	w.runUntil(w.now.Add(warmUp))
	connector := w.named["c"]
	w.delay([]*machine{connector}, append(w.replicas("A"), w.replicas("B")...), c.message)
	w.slowCommits(c.commit, "A")
	w.slowCommits(c.commit, "B")
	w.runUntil(w.now.Add(20 * time.Second))

	w.named[walletOf("B")].kill(kept) // It is in league with the thief, and hands nothing back.
	thief := &theft{machine: w.named[walletOf("A")], name: "at the last moment"}
	expiry, slot := w.now.Add(20*time.Second), protocol.Slot{Payer: "0", Key: protocol.KeyOf(thief.name)}
	terms := protocol.Terms{Mode: protocol.Universal, Deadline: expiry, Receiver: thief.key().Public().Key()}
	in, out := slot.On("A"), slot.On("A").Onward("c").On("B")
	leg := &protocol.Leg{Out: protocol.Hop{Ledger: "B", Payee: "0", Amount: 30_000, Expiry: expiry}, Destination: "B"}
	letter := protocol.NewPostbox(thief.key()).Seal(connector.Reader(w.now), terms.ID(), in, leg)
	w.bySlot[slot.Key] = thief.order(&terms)
	w.audit.facts(terms.ID()).accepted = w.now
	thief.command("A", &protocol.Prepare{
		Slot: slot, Payee: "c", Amount: 30_001, Terms: terms, Expiry: expiry.Add(gap),
		Route: protocol.Route{Origin: thief.Name, Letters: [][]byte{letter, []byte("for nobody")}},
	})
	thief.command("B", &protocol.GetStatus{}) // It makes its links in good time.
	w.runUntil(expiry.Add(-30 * ms))
	if e := w.audit.escrows[out]; e == nil || e.State != protocol.Prepared {
		t.Fatal("the set-up is wrong: c has not forwarded")
	}

	pause := func(ledger string) {
		leader := w.leader(ledger)
		paused[ledger] = w.now
		if replicas > 1 {
			w.freeze(leader)
			return
		}
		leader.kill(kept)
		w.after(c.bounds.Failover-200*ms, leader.start)
	}
	thief.command("B", &protocol.Claim{Escrow: out, Signature: thief.key().Sign(terms.ID().Acceptance())})
	if c.failoverB {
		w.after(max(c.commit, 7*ms), func() { pause("B") }) // The followers have the claim, and the leader is about to commit it.
	}
	if c.outage > 0 {
		onNews = func() {
			w.after(c.message, func() { // The news is about to arrive.
				connector.kill(kept)
				w.after(c.outage, connector.start)
			})
		}
	}
	if c.failoverA {
		onClaim = func() { w.after(c.message, func() { pause("A") }) } // The claim is about to arrive.
	}
	w.runUntil(expiry.Add(gap + 10*time.Second))

	paid, owed := w.audit.escrows[out], w.audit.escrows[in]
	t.Logf("the gap is %v. c's escrow on B: %s. Its escrow on A: %s, %v after that one's expiry", gap, paid.State, owed.State, owed.SettledAt.Sub(expiry))
	if paid.State != protocol.Executed {
		t.Fatal("the set-up is wrong: the receiver was not paid")
	}
	if owed.State != protocol.Executed {
		t.Errorf("PROMISE 2 BROKEN: c paid %d on B and lost its %d on A, with every delay within its bound. It says: %s",
			paid.Amount, owed.Amount, w.audit.reported[deed{"c", terms.ID()}])
	}
}

// wantPromptClaim is for a story with one fault and a quick network. Much of the gap is for slow messages
// and further faults, so it would hide a connector that is slow to notice this one.
func (s *story) wantPromptClaim(t *testing.T, key string) {
	t.Helper()
	in := s.byKey[key].slots[0]
	for _, out := range in.onward {
		if took := in.SettledAt.Sub(out.Expiry); took >= 2*s.spec.bounds.Worst()+s.spec.downtime {
			t.Errorf("the incoming escrow settled %v after the outgoing one's expiry", took)
		}
	}
}
