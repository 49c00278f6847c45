package openpayments

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

// This file keeps an old disk from bringing back a key that was withdrawn or replaced.
//
// The changes under each key ID are numbered, and each is marked on the ledger before it is confirmed.
// The disk counts them, so the key that it has stands only if the next number has no mark.

const (
	maxKeys       = 16
	changesPrefix = "key-changes/"
)

type keySet struct {
	Keys []client.Key `json:"keys"`
}

// A keyName is a key's ID at an account, as the store and the ledger know it.
type keyName struct{ account, digest string }

func nameKey(account, id string) keyName { return keyName{account, digest(id)} }

func (k keyName) entry() string            { return changesPrefix + k.account + "/" + k.digest }
func (k keyName) change(number int) string { return fmt.Sprintf("key %s change %d", k.digest, number) }

func (t *tx) keys(account string) keySet {
	set := keySet{[]client.Key{}}
	t.get("keys/"+account, &set)
	return set
}

func (t *tx) changes(k keyName) (count int) {
	t.get(k.entry(), &count)
	return count
}

// setKey replaces the key with an ID, or removes it if key is nil.
func (t *tx) setKey(account, id string, key *client.Key) {
	set := t.keys(account)
	set.Keys = slices.DeleteFunc(set.Keys, func(k client.Key) bool { return k.ID == id })
	if key != nil {
		set.Keys = append(set.Keys, *key)
	}
	t.set("keys/"+account, set)
}

// SetKey publishes a key at an account's wallet address, or withdraws it if key is nil.
// It marks a change even if we have no key with that ID, since another disk of ours may.
func (s *Server) SetKey(ctx context.Context, account, id string, key *client.Key) error {
	turn, _ := s.keyTurns.LoadOrStore(account, make(chan struct{}, 1))
	select {
	case turn.(chan struct{}) <- struct{}{}:
		defer func() { <-turn.(chan struct{}) }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if err := s.recallKeys(ctx, account); err != nil {
		return err
	}
	name := nameKey(account, id)
	var known int
	var same bool
	err := s.store.do(func(t *tx) error {
		known = t.changes(name)
		if key == nil {
			t.setKey(account, id, nil) // At once, even if the ledger has no space.
			return nil
		}
		key.ID, key.Algorithm, key.Use = id, "EdDSA", "sig"
		keys := t.keys(account).Keys
		same = slices.Contains(keys, *key)
		others := slices.DeleteFunc(keys, func(k client.Key) bool { return k.ID == id })
		if _, ok := publicKey(key); !ok || len(id) > maxURL || len(others) >= maxKeys {
			return wallet.Refuse(protocol.Malformed, "an account has up to %d keys, each an Ed25519 public key as a JWK", maxKeys)
		}
		return nil
	})
	if err != nil {
		return err
	}
	marked, err := s.markedChanges(ctx, name)
	if err != nil || same && marked == known {
		return err
	}
	count := max(marked, known) + 1
	if err := s.markChanges(ctx, name, marked, count); err != nil {
		return err
	}
	return s.store.do(func(t *tx) error {
		t.setKey(account, id, key)
		t.set(name.entry(), count)
		return nil
	})
}

// markedChanges counts the changes that the ledger has, in strides that double while they find one.
func (s *Server) markedChanges(ctx context.Context, k keyName) (count int, err error) {
	for stride := 1; stride > 0; {
		found, err := s.hasMark(ctx, k.account, k.change(count+stride-1))
		switch {
		case err != nil:
			return 0, err
		case found:
			count, stride = count+stride, 2*stride
		default:
			stride /= 2
		}
	}
	return count, nil
}

// markChanges goes in order, so that the marks have no gap.
func (s *Server) markChanges(ctx context.Context, k keyName, from, to int) error {
	for number := from; number < to; number++ {
		if err := s.mark(ctx, k.account, k.change(number)); err != nil {
			return err
		}
	}
	return nil
}

// ownKeys returns the keys that stand at one of our wallet addresses.
func (s *Server) ownKeys(ctx context.Context, account string) (set keySet, err error) {
	if err := s.recallKeys(ctx, account); err != nil {
		return set, err
	}
	err = s.store.do(func(t *tx) error { set = t.keys(account); return nil })
	return set, err
}

// recallKeys drops the keys that have changed since our disk had them. It asks the ledger once after a start.
func (s *Server) recallKeys(ctx context.Context, account string) error {
	if _, done := s.keysRecalled.Load(account); done {
		return nil
	}
	known := map[string]int{}
	err := s.store.do(func(t *tx) error {
		for _, key := range t.keys(account).Keys {
			known[key.ID] = t.changes(nameKey(account, key.ID))
		}
		return nil
	})
	if err != nil || len(known) == 0 { // A stranger can name any account, so this is not remembered.
		return err
	}
	for id, count := range known {
		name := nameKey(account, id)
		changed, err := s.hasMark(ctx, account, name.change(count))
		if changed {
			err = s.store.do(func(t *tx) error {
				if t.changes(name) == count { // Or else it has been published again while we asked.
					t.setKey(account, id, nil)
					t.set(name.entry(), count+1)
				}
				return nil
			})
		}
		if err != nil {
			return err
		}
	}
	s.keysRecalled.Store(account, true)
	return nil
}

// mendKeys marks again the changes that a restore has taken from the ledger.
func (s *Server) mendKeys(ctx context.Context) error {
	return each(s.store, changesPrefix, func(entry string, known *int) error {
		var k keyName
		k.account, k.digest, _ = strings.Cut(strings.TrimPrefix(entry, changesPrefix), "/")
		if kept, err := s.hasMark(ctx, k.account, k.change(*known-1)); kept || err != nil {
			return err
		}
		marked, err := s.markedChanges(ctx, k)
		if err != nil {
			return err
		}
		return s.markChanges(ctx, k, marked, *known)
	})
}
