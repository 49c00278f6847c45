package ledger

import (
	"testing"
	"time"

	"example.com/relay/protocol"
)

// A Prepare finds another escrow in its slot while the payer's stream has a backlog, so that one is sent ahead again.
// If it were named by the refused request, the payer would take its execution for that of a payment which was never made.
func TestARefusedPrepareIsNotShownInPlaceOfTheEscrowInItsSlot(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).up()
	carol, wallet := c.member("carol"), c.member("wallet")
	first := escrow(protocol.Universal, slot("carol", 1), "1", c.now.Add(time.Hour))
	second := *first
	second.Amount, second.Terms.Details = first.Amount+1, protocol.Hash{2}
	var last protocol.State
	carol.watch(protocol.Watch{After: protocol.Present, Places: protocol.MaxPlaces}, func(m *protocol.Changes) {
		for _, e := range m.Escrows {
			if e.ID != first.On("L") {
				continue
			}
			if last = e.State; e.Amount != first.Amount || e.Terms != first.Terms {
				t.Errorf("the stream shows the refused payment of %d as %v, and the ledger has one of %d", e.Amount, e.State, first.Amount)
			}
		}
	})
	c.pass(time.Second)

	for i := range 500 {
		wallet.do(&protocol.Transfer{Slot: slot("1", i), Payee: "carol", Amount: 1}, nil)
	}
	carol.host.deaf = true // So its window stays shut.
	c.await("the dust", time.Minute, func() bool { return wallet.client.Pending() == 0 })
	var refusal protocol.Refusal
	carol.client.Prepare(c.now, first, 0, nil, nil)
	carol.flush()
	c.pass(time.Second)
	carol.client.Prepare(c.now, &second, 0, nil, func(r *protocol.Reply) { refusal = r.Refusal })
	carol.flush()
	c.pass(time.Second)
	carol.host.deaf = false
	c.await("the refusal", time.Minute, func() bool { return refusal == protocol.KeyReused })
	wallet.ok(claim(first))
	c.await("the execution", time.Minute, func() bool { return last == protocol.Executed })
}
