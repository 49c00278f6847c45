package receive

import (
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/protocol"
)

func (c *counter) distrust() {
	next := *c.Config
	next.Trust = &config.Trust{}
	c.Config = &next
	c.Counter.Reload(func(*config.Directory) {})
}

func TestOnlyAMarkedEscrowIsTakenUnderADistrustedCommittee(t *testing.T) {
	charter, e := wallettest.Charter(clock.Add(time.Hour)), lastHop(madeUp("0"))
	first := newCounter(t)
	first.Round("B/wallet", charter)
	first.Show(e)
	first.distrust()
	marks := map[protocol.Hash]bool{}
	for _, void := range requests[*protocol.Void](first) {
		marks[void.Key] = true
	}

	whileDown := e
	whileDown.ID[0]++
	whileDown.Route.Letters = [][]byte{postboxOfB.Seal(e.Terms.Signer(), e.Terms.ID(), whileDown.ID, &first.offers[e.Terms.ID()].Invitation)}
	for _, shown := range []protocol.Escrow{e, whileDown} {
		c := newCounter(t)
		c.distrust()
		c.Market.Record([]protocol.Charter{*charter})
		c.seenAll = false
		c.Show(shown)
		for tag, find := range requests[*protocol.Find](c) {
			reply := &protocol.Reply{Tag: tag, Refusal: protocol.NotFound}
			if marks[find.Key] {
				reply = &protocol.Reply{Tag: tag, Body: &protocol.Escrow{State: protocol.Voided}}
			}
			c.Round("A/0", reply)
		}
		c.SeenAll()
		_ = c.Decide(e.Terms.ID(), "", true)
		if c.Round(""); (len(submitted(c)) == 1) != (shown.ID == e.ID) {
			t.Errorf("offered before the restart: %v; answers: %v", shown.ID == e.ID, submitted(c))
		}
	}
}
