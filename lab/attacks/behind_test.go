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
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// babble sends each replica a message over and over, between two times. The replicas do not answer it.
func babble(ctx context.Context, c *config.Node, messages map[string]wire.Value, from, until protocol.Instant) {
	mesh := must(link.New(ctx, c.Key, c.Network))
	for replica := range messages {
		mesh.Send(replica, &protocol.Hello{}, false)
	}
	serve(ctx, mesh, ignore, 500*time.Millisecond, func(int) {
		if now() < from || now() > until {
			return
		}
		for replica, m := range messages {
			for range 2_000_000 / len(c.Network.Members) {
				mesh.Send(replica, m, false)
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

func TestManyMembersKeepAClaimFromBeingRead(t *testing.T) {
	attackers, more := []string{"H"}, ""
	for i := range setting("MEMBERS", 300) {
		attackers = append(attackers, fmt.Sprint("M", i))
		more += fmt.Sprintf(`{"id": "M%d", "trust": "all", "accounts": {"A": 1, "B": 1}, "pairs": [{"from": "B", "to": "A", "rate": [1, 1], "fee": 2}]},`, i)
	}
	h := thiefIn(t, start(t, strings.Replace(spec, `"connectors": [`, `"connectors": [`+more, 1), attackers...))
	var members []*config.Node
	for _, name := range attackers[1:] {
		members = append(members, must(h.network.Config(name)))
	}
	p := h.bait(15 * time.Second)
	h.dilute(p.terms.Deadline.Add(h.gap))
	network := h.config.Network
	ctx, stop := context.WithCancel(t.Context())
	var babbling sync.WaitGroup
	for _, c := range members {
		messages := map[string]wire.Value{}
		for _, replica := range network.Ledger("A").Replicas {
			messages[replica] = &protocol.Taken{}
		}
		babbling.Go(func() { babble(ctx, c, messages, p.lastMoment().Add(-6*time.Second), p.terms.Deadline.Add(h.gap)) })
	}
	h.until(func() bool { return now() >= p.lastMoment().Add(-4*time.Second) })
	h.spoil(p.lastMoment().Add(-time.Second))
	h.claim(p)
	h.until(func() bool { return now() >= p.terms.Deadline.Add(time.Second) })
	began := time.Now()
	must(must(h.network.Client("A")).Pay(t.Context(), client.Order{Key: "meanwhile", Sender: "A:1", Receiver: "A:2", Amount: 1, MaxCost: 1}))
	t.Logf("a transfer on A took %v", time.Since(began))
	h.until(func() bool { return now() >= p.terms.Deadline.Add(h.gap) })
	stop()
	babbling.Wait()
	h.wantPaid(p)
}
