package attacks_test

// This is TestManyMembersKeepAClaimFromBeingRead, on an incoming ledger of one replica. That has no follower to pass the claim on.

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

func TestManyMembersKeepAClaimFromALoneReplica(t *testing.T) {
	bugs.Open(t, 25, bugs.Sometimes)
	// The same members and the same flood, but C's link is not filled first.
	t.Run("control", func(t *testing.T) { robAtALoneReplica(t, false) })
	t.Run("attack", func(t *testing.T) { robAtALoneReplica(t, true) })
}

func robAtALoneReplica(t *testing.T, fillLink bool) {
	attackers, more := []string{"H"}, ""
	for i := range setting("MEMBERS", 600) {
		attackers = append(attackers, fmt.Sprint("M", i))
		more += fmt.Sprintf(`{"id": "M%d", "trust": "all", "accounts": {"A": 1, "B": 1}, "pairs": [{"from": "B", "to": "A", "rate": [1, 1], "fee": 2}]},`, i)
	}
	lone := strings.Replace(spec, `"replicas": 3`, fmt.Sprint(`"replicas": `, setting("REPLICAS", 1)), 1) // The first is A.
	h := thiefIn(t, start(t, strings.Replace(lone, `"connectors": [`, `"connectors": [`+more, 1), attackers...))
	p := h.bait(20 * time.Second)
	h.dilute(p.terms.Deadline.Add(h.gap))

	ctx, stop := context.WithCancel(t.Context())
	var babbling sync.WaitGroup
	for _, name := range attackers[1:] {
		c, messages := must(h.network.Config(name)), map[string]wire.Value{}
		for _, replica := range c.Network.Ledger("A").Replicas {
			messages[replica] = &protocol.Taken{}
		}
		babbling.Go(func() { babble(ctx, c, messages, p.lastMoment().Add(-6*time.Second), p.terms.Deadline.Add(h.gap)) })
	}
	h.until(func() bool { return now() >= p.lastMoment().Add(-4*time.Second) })
	if fillLink {
		h.spoil(p.lastMoment().Add(-time.Second))
	}
	h.claim(p)
	h.until(func() bool { return now() >= p.terms.Deadline.Add(h.gap) })
	stop()
	babbling.Wait()
	h.wantPaid(p)
}
