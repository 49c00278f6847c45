package attacks_test

// H pays itself through C once, so C has one escrow among the thousands that are due on A. Many other members send A's
// replicas all that they will read, and H has C fill its own link to A with voids before it claims.

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/link"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// babble sends each replica a message over and over, between two times. The replicas do not answer it.
func babble(ctx context.Context, c *config.Node, messages map[string]wire.Value, from, until protocol.Instant) {
	mesh := must(link.New(ctx, c.Key, c.Network))
	for replica := range messages {
		mesh.Send(replica, &protocol.Hello{})
	}
	serve(ctx, mesh, ignore, 500*time.Millisecond, func(int) {
		if now() < from || now() > until {
			return
		}
		for replica, m := range messages {
			for range 2_000_000 / len(c.Network.All()) {
				mesh.Send(replica, m)
			}
		}
	})
}

// dilute parks escrows of H's own that fall due with C's, so that C's is a small part of them.
func (h *thief) dilute(expiry protocol.Instant) {
	const n = 16_000
	for i := range n {
		terms := protocol.Terms{Mode: protocol.Universal, Deadline: now(), Receiver: h.config.Key.Public().Key()}
		h.send("A", &protocol.Prepare{Slot: h.slot(), Payee: "H", Amount: 1, Terms: terms, Expiry: packed(i, n, expiry.Add(2*time.Second))})
	}
	h.until(func() bool { return h.open == 0 })
}

// spoil has C void slots on A, with escrows on B for which it has no pair.
func (h *thief) spoil(until protocol.Instant) {
	const n = 20_000
	for i := 0; i < n && now() < until; i++ {
		terms := protocol.Terms{Mode: protocol.Universal, Deadline: now().Add(time.Minute)}
		p := &protocol.Prepare{Slot: h.slot(), Payee: "C", Amount: 1, Terms: terms, Expiry: packed(i, n, now().Add(time.Hour))}
		leg := &protocol.Leg{Out: protocol.Hop{Ledger: "A", Payee: "H", Amount: 1, Expiry: terms.Deadline}, Sender: uint64(i % 64)}
		p.Route = protocol.Route{Origin: "H", Letters: [][]byte{h.postbox.Seal(h.config.Network.Member("C").Key, terms.ID(), p.On("B"), leg)}}
		h.send("B", p)
	}
}

// An ambush is H and the members that flood A for it.
type ambush struct {
	*thief
	prize   prize
	members []*config.Node
}

func newAmbush(t *testing.T, spec string, members int, lasting time.Duration) *ambush {
	attackers, more := []string{"H"}, ""
	for i := range members {
		attackers = append(attackers, fmt.Sprint("M", i))
		more += fmt.Sprintf(`{"id": "M%d", "trust": "all", "accounts": {"A": 1, "B": 1}, "pairs": [{"from": "B", "to": "A", "rate": [1, 1], "fee": 2}]},`, i)
	}
	s := &ambush{thief: thiefIn(t, start(t, strings.Replace(spec, `"connectors": [`, `"connectors": [`+more, 1), attackers...))}
	for _, name := range attackers[1:] { // This is slow, and after the bait would leave no time for the attack.
		s.members = append(s.members, must(s.network.Config(name)))
	}
	s.prize = s.bait(lasting)
	s.dilute(s.prize.terms.Deadline.Add(s.gap))
	return s
}

// flood has the members babble from 6 s before H claims. With byDetours, they have the followers relay it to the leader.
// It returns what waits for the expiry of C's escrow, and then stops them.
func (s *ambush) flood(byDetours bool) (end func()) {
	network, leader, expiry := s.config.Network, s.ledgers.Of("A").Leader(), s.prize.terms.Deadline.Add(s.gap)
	ctx, stop := context.WithCancel(s.t.Context())
	var babbling sync.WaitGroup
	for _, c := range s.members {
		messages := map[string]wire.Value{}
		for _, replica := range network.Ledger("A").Replicas {
			messages[replica] = &protocol.Taken{}
			if byDetours && replica != leader {
				messages[replica] = &protocol.Relayed{From: c.Key.Public(), To: network.Member(leader).Key, Message: wire.EncodeMessage(&protocol.Taken{})}
			}
		}
		babbling.Go(func() { babble(ctx, c, messages, s.prize.lastMoment().Add(-6*time.Second), expiry) })
	}
	return func() {
		s.until(func() bool { return now() >= expiry })
		stop()
		babbling.Wait()
	}
}

// fillLink has C send A voids, from 4 s to 1 s before H claims.
func (s *ambush) fillLink() {
	s.until(func() bool { return now() >= s.prize.lastMoment().Add(-4*time.Second) })
	before := s.slots
	s.spoil(s.prize.lastMoment().Add(-time.Second))
	if spoilt := s.slots - before; spoilt < 2000 {
		s.t.Errorf("set-up: H had time to cause only %d voids", spoilt)
	}
}

func TestManyMembersKeepAClaimFromBeingRead(t *testing.T) {
	slow.Timed(t)
	for _, way := range []string{"directly", "by detours"} {
		t.Run(way, func(t *testing.T) {
			if way == "by detours" {
				slow.Cores(t, 8, "H is starved by its own flood, and misses its own claim")
			}
			s := newAmbush(t, spec, setting("MEMBERS", 300), 15*time.Second)
			end := s.flood(way == "by detours")
			s.fillLink()
			s.claim(s.prize)
			s.until(func() bool { return now() >= s.prize.terms.Deadline.Add(time.Second) })
			began := time.Now()
			must(must(s.network.Client("A")).Pay(t.Context(), client.Order{Key: "meanwhile", Sender: "A:1", Receiver: "A:2", Amount: 1, MaxCost: 1}))
			t.Logf("a transfer on A took %v", time.Since(began))
			end()
			s.wantPaid(s.prize)
		})
	}
}

// A ledger of one replica has no follower to pass the claim on.
func TestManyMembersKeepAClaimFromALoneReplica(t *testing.T) {
	slow.Timed(t)
	lone := strings.Replace(spec, `"replicas": 3`, fmt.Sprint(`"replicas": `, setting("REPLICAS", 1)), 1) // The first is A.
	// The control has the same members and the same flood, but C's link is not filled first.
	for _, form := range []string{"control", "attack"} {
		t.Run(form, func(t *testing.T) {
			s := newAmbush(t, lone, setting("MEMBERS", 600), 20*time.Second)
			end := s.flood(false)
			if form == "attack" {
				s.fillLink()
			}
			s.claim(s.prize)
			end()
			s.wantPaid(s.prize)
			s.wantPrompt(s.prize)
		})
	}
}
