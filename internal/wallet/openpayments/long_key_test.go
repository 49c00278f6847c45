package openpayments

import (
	"encoding/base64"
	"encoding/json"
	"strings"
	"testing"

	"example.com/relay/client"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

// An account's keys are decoded in the store's turn, for which everybody waits.
func TestLineFeedsCannotMakeAPublishedKeyLong(t *testing.T) {
	bugs.Open(t, 940, bugs.Always)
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
