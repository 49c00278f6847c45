package openpayments

import (
	"cmp"
	"context"
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

// A shut ledger has no accounts until it is opened.
type shut struct {
	slate
	opened bool
}

func (w *shut) Account(context.Context, string) (_ client.Account, err error) {
	if !w.opened {
		err = wallet.Refuse(protocol.UnknownAccount, "there is no such account")
	}
	return client.Account{}, err
}

func (w *shut) Inscribe(ctx context.Context, address, name string, text []byte) ([]byte, error) {
	if _, err := w.Account(ctx, address); err != nil {
		return nil, err
	}
	return w.slate.Inscribe(ctx, address, name, text)
}

func TestKeysAndBillsAreMendedOnceTheirAccountIsReopened(t *testing.T) {
	w := &shut{slate: slate{texts: map[string][]byte{}}}
	s, ctx, k := bareServer(t, w), t.Context(), nameKey("1", "k")
	bill, _ := billOf200(t, s, "")
	s.life = "next"
	_, err := s.complete(bill.ID)
	withdrawn := func(t *tx) error { t.setChange(k, keyChange{At: 1, count: 2}); return nil }
	err = cmp.Or(err, s.store.do(withdrawn), s.mendKeys(ctx), s.mendBills(ctx, ""), s.mendReopened(ctx))
	w.opened, w.fails = true, true
	if err != nil || s.mendReopened(ctx) == nil {
		t.Fatalf("want only the first write to fail: %v", err)
	}
	if err := s.mendReopened(ctx); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{keyListName(0), k.change(0), k.change(1), completionName(bill.ID), termsName(bill.ID)} {
		if w.texts[name] == nil {
			t.Errorf("the ledger lacks %q", name)
		}
	}
}
