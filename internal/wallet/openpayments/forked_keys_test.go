package openpayments

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
)

// A keyStory is one key ID, on a ledger and a disk that can be put back. A key is named by a letter, and none by "".
type keyStory struct {
	*testing.T
	ledger *slate
	s      *Server
	clock  time.Time
}

func newKeyStory(t *testing.T) *keyStory {
	k := &keyStory{T: t, ledger: &slate{texts: map[string][]byte{}}, clock: time.Unix(1e9, 0)}
	k.s = bareServer(t, k.ledger)
	k.s.now = func() time.Time { k.clock = k.clock.Add(time.Second); return k.clock }
	return k
}

func (k *keyStory) check(err error) {
	if k.Helper(); err != nil {
		k.Fatal(err)
	}
}

func (k *keyStory) set(letter string) {
	var key *client.Key
	if letter != "" {
		key = &client.Key{Type: "OKP", Curve: "Ed25519", X: base64.RawURLEncoding.EncodeToString([]byte(strings.Repeat(letter, 32)))}
	}
	k.check(k.s.SetKey(k.Context(), "1", "k", key))
}

func (k *keyStory) served() string {
	set, err := k.s.ownKeys(k.Context(), "1")
	if k.check(err); len(set.Keys) == 0 {
		return ""
	}
	x, _ := base64.RawURLEncoding.DecodeString(set.Keys[0].X)
	return string(x[:1])
}

func (k *keyStory) disk() map[string]*json.RawMessage {
	entries := map[string]*json.RawMessage{}
	k.check(each(k.s.store, "", func(key string, value *json.RawMessage) error { entries[key] = value; return nil }))
	return entries
}

// start returns the key that is served, which must be the same before and after the work in the background.
func (k *keyStory) start(disk map[string]*json.RawMessage, ledger map[string][]byte) string {
	k.ledger.texts = maps.Clone(ledger)
	k.s = &Server{wallet: k.ledger, store: k.s.store, ledger: k.s.ledger, now: k.s.now, tokens: k.s.tokens}
	was := k.disk()
	k.check(k.s.store.do(func(t *tx) error {
		for key := range was {
			t.delete(key)
		}
		for key, value := range disk {
			t.set(key, value)
		}
		return nil
	}))
	first := k.served()
	k.check(cmp.Or(k.s.mendKeys(k.Context()), k.s.upgradeKeys(k.Context())))
	if then := k.served(); then != first {
		k.Fatalf("%q was served, and then %q", first, then)
	}
	return first
}

// Disks and ledgers are put back at random. The latest change that either knows of stands.
// If only one of the two goes back at a time, that holds however wrong the clock is.
func TestTheLatestChangeOfAKeyStandsWhateverIsPutBack(t *testing.T) {
	type backup struct {
		disk   map[string]*json.RawMessage
		ledger map[string][]byte
		step   int // Of the latest change that both know of.
		key    string
	}
	for seed := range uint64(100) {
		k, random, wrongClock := newKeyStory(t), rand.New(rand.NewPCG(seed, 0)), seed%2 == 1
		backups := []backup{{ledger: map[string][]byte{}}}
		for step := 1; step < 30; step++ {
			now := backups[len(backups)-1]
			if wrongClock {
				k.clock = time.Unix(1e9+random.Int64N(1e8), 0)
			}
			if random.IntN(2) == 0 {
				now.step, now.key = step, []string{"", "a", "b"}[random.IntN(3)]
				k.set(now.key)
			} else {
				from := [2]backup{backups[random.IntN(len(backups))], backups[random.IntN(len(backups))]}
				if wrongClock {
					from[random.IntN(2)] = now
				}
				if now = from[0]; from[1].step > now.step {
					now = from[1]
				}
				if got := k.start(from[0].disk, from[1].ledger); got != now.key {
					t.Fatalf("seed %d, step %d: %q is served, and not %q", seed, step, got, now.key)
				}
			}
			backups = append(backups, backup{k.disk(), maps.Clone(k.ledger.texts), now.step, now.key})
		}
	}
}

// An earlier release withdraws a key, on a disk that still has the time of the change before it.
func TestAnEarlierReleasesWithdrawalOutranksAKeyWithALaterTime(t *testing.T) {
	k, name := newKeyStory(t), nameKey("1", "k")
	k.set("a")
	old := k.disk()
	k.set("b")
	old[name.entry()], old["keys/1"] = &json.RawMessage{'3'}, &json.RawMessage{'{', '}'}
	if got := k.start(old, k.ledger.texts); got != "" {
		t.Errorf("%q is served", got)
	}
}

// The withdrawal's maker has an empty disk and a slow clock, and an earlier release's mark hides the key's time from it.
func TestAWithdrawalThatFollowsAKeyOnTheLedgerOutranksIt(t *testing.T) {
	k := newKeyStory(t)
	k.set("a")
	old := k.disk()
	k.ledger.texts[nameKey("1", "k").change(1)] = bareMark
	k.clock = k.clock.Add(-time.Hour)
	k.start(nil, k.ledger.texts)
	k.set("")
	if got := k.start(old, k.ledger.texts); got != "" {
		t.Errorf("%q is served", got)
	}
}
