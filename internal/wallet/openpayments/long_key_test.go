package openpayments

import (
	"encoding/base64"
	"encoding/json"
	"strings"
	"testing"

	"example.com/relay/client"
	"example.com/relay/protocol"
)

// An account's keys are decoded in the store's turn, for which everybody waits.
func TestLineFeedsCannotMakeAPublishedKeyLong(t *testing.T) {
	k := newKeyStory(t)
	x := base64.RawURLEncoding.EncodeToString(make([]byte, 32)) + strings.Repeat("\n", 10_000)
	if err := k.s.SetKey(t.Context(), "1", "k", &client.Key{Type: "OKP", Curve: "Ed25519", X: x}); !refused(err, protocol.Malformed) {
		k.check(err)
	}
	set, err := k.s.ownKeys(t.Context(), "1")
	k.check(err)
	if text, _ := json.Marshal(set); len(text) > 1<<10 {
		t.Errorf("the account's one key takes %d bytes", len(text))
	}
}

func TestAKeyThatWasStoredWithLineFeedsIsTrimmedAndStillBacksItsBills(t *testing.T) {
	k := newKeyStory(t)
	x := base64.RawURLEncoding.EncodeToString([]byte(strings.Repeat("a", 32)))
	key := client.Key{ID: "k", Type: "OKP", Curve: "Ed25519", X: x[:9] + strings.Repeat("\r\n", 2000) + x[9:]}
	bill := &incoming{head: k.s.newHead(incomingPayments, "1", "shop"), Key: key.X}
	backed := func() (yes bool) {
		k.check(k.s.store.do(func(t *tx) error { yes = bill.backed(t); return nil }))
		return yes
	}

	// As an earlier release did.
	k.check(k.s.changeKey(t.Context(), nameKey("1", "k"), &key, 0, 0))
	k.check(k.s.store.do(func(t *tx) error { t.set("keys/1", keySet{[]client.Key{key}}); return nil }))
	if !backed() {
		t.Error("before it is trimmed, the key does not back its bill")
	}
	for _, disk := range []map[string]*json.RawMessage{k.disk(), nil} {
		if k.start(disk, k.ledger.texts) != "a" || !backed() {
			t.Fatalf("from a disk of %d entries, the key is not served, or does not back its bill", len(disk))
		}
		if size := len(*k.disk()["keys/1"]); size > 1<<10 {
			t.Errorf("from a disk of %d entries, the key still takes %d bytes", len(disk), size)
		}
	}
	k.set("")
	if backed() {
		t.Error("the withdrawn key backs its bill")
	}
}
