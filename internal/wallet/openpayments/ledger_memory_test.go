package openpayments

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

func TestAKeyOutlivesARollbackWithTheDiskFromBeforeTheUpgrade(t *testing.T) {
	k := nameKey("1", "k")
	w := &slate{texts: map[string][]byte{k.change(0): bareMark}}
	upgraded, backup := bareServer(t, w), bareServer(t, w)
	published := func(t *tx) error { t.setKey(k, &client.Key{ID: "k"}); t.set(k.entry(), 1); return nil }
	// The earlier release takes any text in the next slot for the key's end.
	rolledBack := func(t *tx) error {
		if w.texts[k.change(1)] != nil {
			t.setKey(k, nil)
			t.set(k.entry(), 2)
		}
		return nil
	}
	if err := cmp.Or(upgraded.store.do(published), backup.store.do(published), upgraded.upgradeKeys(t.Context()), backup.store.do(rolledBack)); err != nil {
		t.Fatal(err)
	}
	if set, err := backup.ownKeys(t.Context(), "1"); err != nil || len(set.Keys) != 1 {
		t.Errorf("after the next upgrade the keys are %v: %v", set.Keys, err)
	}
}

func TestTheLedgerCannotTellThatTwoBillsHaveTheSameMetadata(t *testing.T) {
	w := &slate{texts: map[string][]byte{}}
	s := bareServer(t, w)
	sealed := func(account, client string) []byte {
		in := &incoming{head: s.newHead(incomingPayments, account, client), Metadata: metadata{"patient": json.RawMessage("17")}}
		var kept terms
		if err := cmp.Or(s.inscribeBill(t.Context(), in), json.Unmarshal(w.texts[termsName(in.ID)], &kept)); err != nil {
			t.Fatal(err)
		}
		return kept.Metadata
	}
	if shops := sealed("2", "shop"); len(shops) > 0 && bytes.Equal(shops, sealed("7", "stranger")) {
		t.Error("a stranger's guess is sealed to the same text")
	}
}

// A named ledger has no account 0.
type named struct{ slate }

func (*named) Anchor(context.Context) (string, error) { return "ada", nil }

func (w *named) Inscribe(ctx context.Context, address, name string, text []byte) ([]byte, error) {
	if address == "B:0" {
		return nil, wallet.Refuse(protocol.UnknownAccount, "there is no such account")
	}
	return w.slate.Inscribe(ctx, address, name, text)
}

func TestAnOldDiskBringsBackNoTokenAtAWalletWithNamedAccounts(t *testing.T) {
	w := &named{slate{texts: map[string][]byte{}}}
	s, old := bareServer(t, w), bareServer(t, w)
	s.life, s.endings.turn = "first", make(chan struct{}, 1)
	g := &grant{head: s.newHead(grants, "", "shop")}
	g.setToken("token", time.Now())
	if err := cmp.Or(s.add(g, "source"), old.add(g, "source"), s.revoke(t.Context(), g), old.recallEndings(t.Context())); err != nil {
		t.Fatal(err)
	}
	if found, err := load[grant](old.store, grants, g.ID); err == nil && found.State != revoked {
		t.Error("the revoked token works again")
	}
}
