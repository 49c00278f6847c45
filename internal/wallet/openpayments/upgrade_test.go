package openpayments

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"example.com/relay/client"
)

// The disk is an earlier release's, and old: it has a key that was withdrawn since.
func TestAnEarlierReleasesKeysAndGrantsOutliveTheDisk(t *testing.T) {
	w := &slate{texts: map[string][]byte{}}
	s, empty := bareServer(t, w), bareServer(t, w)
	s.rolls.read, empty.rolls.read = map[string]int{}, map[string]int{}
	g := &grant{head: s.newHead(grants, "1", "shop"), State: issued, Acts: 1}
	w.texts[actName(g, 0)] = act{At: time.Now(), Token: "token"}.text()
	err := s.store.do(func(t *tx) error {
		t.put(g)
		for _, id := range []string{"kept", "withdrawn"} {
			k := nameKey("1", id)
			t.setKey(k, &client.Key{ID: id})
			t.set(k.entry(), 1)
			w.texts[k.change(0)] = bareMark
		}
		return nil
	})
	w.texts[nameKey("1", "withdrawn").change(1)] = bareMark
	if err := cmp.Or(err, s.upgradeKeys(t.Context()), s.upgradeGrants(t.Context())); err != nil {
		t.Fatal(err)
	}
	if set, err := empty.ownKeys(t.Context(), "1"); err != nil || !slices.Equal(set.Keys, []client.Key{{ID: "kept"}}) {
		t.Errorf("the keys are %v: %v", set.Keys, err)
	}
	if listed, err := empty.Grants(t.Context(), "1"); err != nil || len(listed) != 1 {
		t.Errorf("the grants are %v: %v", listed, err)
	}
}

// An earlier release has published a key with so many marks. The one before it made none.
func TestAnUpgradedKeyOutlivesTheDiskAndNotItsEnd(t *testing.T) {
	for marks := range 3 {
		k, name := newKeyStory(t), nameKey("1", "k")
		want := func(when, got, key string) {
			if got != key {
				t.Errorf("with %d marks, %s: %q is served, and not %q", marks, when, got, key)
			}
		}
		k.check(k.s.store.do(func(t *tx) error {
			t.setKey(name, &client.Key{ID: "k", X: "YWFh"})
			for i := range marks {
				t.set(name.entry(), i+1)
				k.ledger.texts[name.change(i)] = bareMark
			}
			return nil
		}))
		want("after the upgrade", k.start(k.disk(), k.ledger.texts), "a")
		if k.ledger.texts[name.change(marks)] != nil {
			t.Errorf("with %d marks, the earlier release would drop the key", marks)
		}
		upgraded := k.disk()
		want("on an empty disk", k.start(nil, k.ledger.texts), "a")

		k.check(k.s.store.do(func(t *tx) error { t.setKey(name, nil); return nil }))
		want("after a withdrawal that the ledger had no space for", k.start(k.disk(), k.ledger.texts), "")

		k.ledger.texts[name.change(marks)] = bareMark
		want("after an earlier release's withdrawal", k.start(upgraded, k.ledger.texts), "")
		want("on an empty disk after that", k.start(nil, k.ledger.texts), "")
	}
}
