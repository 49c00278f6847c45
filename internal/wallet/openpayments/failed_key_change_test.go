package openpayments

import (
	"context"
	"encoding/base64"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

// A slate is a wallet with only inscriptions. Its next write can fail, and land either at once or just before the one after.
type slate struct {
	Wallet
	mu             sync.Mutex
	texts          map[string][]byte
	fails, delayed bool
	late           func()
}

func (*slate) Account(context.Context, string) (_ client.Account, _ error) { return }

func (*slate) Anchor(context.Context) (string, error) { return "0", nil }

func (w *slate) Inscribe(_ context.Context, _, name string, text []byte) ([]byte, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if text != nil && w.late != nil {
		w.late()
		w.late = nil
	}
	switch found, filled := w.texts[name]; {
	case filled:
		return found, nil
	case text == nil:
		return nil, wallet.Refuse(protocol.NotFound, "nothing is inscribed there")
	case w.delayed:
		w.late = func() { w.texts[name] = text }
	default:
		w.texts[name] = text
	}
	if w.fails {
		w.fails, w.delayed = false, false
		return nil, errors.New("the answer was lost")
	}
	return text, nil
}

// failReplacement publishes a key, and fails to replace it with the one that it returns.
func failReplacement(t *testing.T, delayed bool) (*Server, client.Key) {
	w := &slate{texts: map[string][]byte{}}
	s := bareServer(t, w)
	key := func(fill string) *client.Key {
		return &client.Key{Type: "OKP", Curve: "Ed25519", X: base64.RawURLEncoding.EncodeToString([]byte(strings.Repeat(fill, 32)))}
	}
	if err := s.SetKey(t.Context(), "1", "k", key("a")); err != nil {
		t.Fatal(err)
	}
	w.fails, w.delayed = true, delayed
	next := key("b")
	if err := s.SetKey(t.Context(), "1", "k", next); err == nil {
		t.Fatal("the replacement did not fail")
	}
	return s, *next
}

func TestAReplacementThatFailedButLandedLeavesAKey(t *testing.T) {
	s, next := failReplacement(t, false)
	s.keysRecalled.Clear() // As a restart does.
	if set, err := s.ownKeys(t.Context(), "1"); err != nil || !slices.Equal(set.Keys, []client.Key{next}) {
		t.Errorf("the keys are %v: %v", set.Keys, err)
	}
}

func TestAWithdrawalComesAfterAReplacementThatLandsLate(t *testing.T) {
	s, _ := failReplacement(t, true)
	if err := s.SetKey(t.Context(), "1", "k", nil); err != nil {
		t.Fatal(err)
	}
	if set, err := bareServer(t, s.wallet).ownKeys(t.Context(), "1"); err != nil || len(set.Keys) != 0 {
		t.Errorf("an empty disk has the keys %v: %v", set.Keys, err)
	}
}
