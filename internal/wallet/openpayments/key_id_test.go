package openpayments

import (
	"encoding/base64"
	"testing"

	"example.com/relay/client"
	"example.com/relay/protocol"
)

func TestAKeyWhoseIDIsNotUTF8CanBeWithdrawnAndNotPublished(t *testing.T) {
	const id = "\xff\xfe"
	k := newKeyStory(t)
	key := &client.Key{ID: id, Type: "OKP", Curve: "Ed25519", X: base64.RawURLEncoding.EncodeToString(make([]byte, 32))}
	k.check(k.s.store.do(func(t *tx) error { t.setKey(nameKey("1", id), key); return nil })) // As an earlier release did.
	old := k.disk()
	k.check(k.s.SetKey(t.Context(), "1", id, nil))
	if k.served() != "" || k.start(old, k.ledger.texts) != "" {
		t.Error("the withdrawn key is served")
	}
	if err := k.s.SetKey(t.Context(), "1", id, key); !refused(err, protocol.Malformed) {
		t.Errorf("publishing it again: %v", err)
	}
}
