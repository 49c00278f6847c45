package openpayments

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

// A narrowSlate refuses what no slot can hold, as a ledger does.
type narrowSlate struct{ slate }

func (w *narrowSlate) Inscribe(ctx context.Context, address, name string, text []byte) ([]byte, error) {
	if len(text) > maxText {
		return nil, wallet.Refuse(protocol.Malformed, "the note is too long")
	}
	return w.slate.Inscribe(ctx, address, name, text)
}

func TestBillsThatFitInNoSlotHoldUpNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &narrowSlate{slate{texts: map[string][]byte{}}}
		s := bareServer(t, w)
		for i := range maxMending {
			long := &incoming{head: s.newHead(incomingPayments, "1", fmt.Sprint("https://a.example/", i, strings.Repeat("&", 490))), Expires: time.Now().Add(time.Hour)}
			if err := s.store.do(func(t *tx) error { t.put(long); return nil }); err != nil {
				t.Fatal(err)
			}
		}
		bill, _ := billOf200(t, s, "")
		s.life = "next"
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := s.mendAllTerms(ctx, ""); err != nil || w.texts[termsName(bill.ID)] == nil {
			t.Errorf("the pass did not end with the next bill's terms on the ledger: %v", err)
		}
	})
}
