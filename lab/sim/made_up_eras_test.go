package sim

import (
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

func TestALedgerCannotHaveAnothersWalletReadItsHistoryAgainAndAgain(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	s := newStory(t, lines(t, "ledger A\nledger B\nconnector c0 on=(A,B)"))
	defer s.close()
	s.playAll("pay rent\nsettle")
	readings := 0
	s.listener = func(from *machine, e node.Envelope) {
		if r, ok := e.Message.(*protocol.Request); ok && from.Name == "A/wallet" {
			if h, ok := r.Body.(*protocol.History); ok && h.Since == 1 && h.From == protocol.Present {
				readings++
			}
		}
	}
	for era := range byte(20) {
		liar := s.named["B/0"].process
		liar.send(node.Envelope{To: "A/wallet", Message: &protocol.Reconcile{Era: protocol.EraID{1, era}, Since: 1, Kept: 1, Began: s.now}})
		liar.roundBy(s.now)
		s.runUntil(s.now.Add(30 * time.Second))
	}
	if readings > 10 {
		t.Errorf("in ten minutes it reads its whole history %d times", readings)
	}
}
