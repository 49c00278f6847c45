package memstore

import (
	"testing"

	"example.com/relay/internal/notary/store"
)

func TestAPowerCutKeepsWholeWritesInOrder(t *testing.T) {
	m := New()
	for _, value := range []string{"synced", "first", "second"} {
		m.Write(store.Change{Key: []byte("a"), Value: []byte(value)}, store.Change{Key: []byte("b"), Value: []byte(value)})
		if value == "synced" {
			m.Sync()
		}
	}
	for luck, want := range []string{"synced", "first", "second", "synced"} {
		left := m.Torn(uint64(luck))
		if a, b := string(left.Get([]byte("a"))), string(left.Get([]byte("b"))); a != want || b != want {
			t.Errorf("with a luck of %d it holds %q and %q", luck, a, b)
		}
	}
}
