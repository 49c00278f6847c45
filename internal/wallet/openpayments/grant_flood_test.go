package openpayments

import (
	"context"
	"testing"

	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

// A blank wallet has nothing on its ledger, and counts how often it is asked.
type blank struct {
	Wallet
	reads int
}

func (w *blank) Inscribe(context.Context, string, string, []byte) ([]byte, error) {
	w.reads++
	return nil, wallet.Refuse(protocol.NotFound, "nothing is inscribed there")
}

func TestGrantsThatNobodyAllowedCostAListNoReadsOfTheLedger(t *testing.T) {
	w := new(blank)
	s := bareServer(t, w)
	err := s.store.do(func(t *tx) error {
		for range 500 {
			t.put(&grant{head: s.newHead(grants, "1", "stranger"), State: asked})
			t.put(&grant{head: s.newHead(grants, "1", "stranger"), State: rejected})
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	if listed, err := s.Grants(t.Context(), "1"); err != nil || len(listed) != 0 || w.reads > 1 {
		t.Errorf("listed %d grants after %d reads: %v", len(listed), w.reads, err)
	}
}
