package openpayments

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

// This file lets an account's keys outlive the wallet's disk, and keeps an old disk from bringing back one that has ended.
//
// The changes under each key ID are numbered, and each is on the ledger before it is confirmed: a sealed key, or a bare
// mark for none. The disk counts them, so what it has stands only if the next number is free. Otherwise the last one does.
// A disk may lack an ID altogether, so the ledger also has numbered lists of an account's IDs, of which the last counts.

const (
	maxKeys       = 16
	maxListed     = maxText / (2*sha256.Size + 1) // So many digests fit in a slot.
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

func keyListName(number int) string { return fmt.Sprintf("list of keys %d", number) }

func (t *tx) keys(account string) keySet {
	set := keySet{[]client.Key{}}
	t.get("keys/"+account, &set)
	return set
}

func (t *tx) changes(k keyName) (count int) {
	t.get(k.entry(), &count)
	return count
}

// key returns nil if there is none.
func (t *tx) key(k keyName) *client.Key {
	for _, key := range t.keys(k.account).Keys {
		if digest(key.ID) == k.digest {
			return &key
		}
	}
	return nil
}

// keyDigests names an account's keys as a list on the ledger does.
func (t *tx) keyDigests(account string) (digests []string) {
	for _, key := range t.keys(account).Keys {
		digests = append(digests, digest(key.ID))
	}
	return digests
}

// setKey replaces the key with a name, or removes it if key is nil.
func (t *tx) setKey(k keyName, key *client.Key) {
	set := t.keys(k.account)
	set.Keys = slices.DeleteFunc(set.Keys, func(old client.Key) bool { return digest(old.ID) == k.digest })
	if key != nil {
		set.Keys = append(set.Keys, *key)
	}
	t.set("keys/"+k.account, set)
}

// inKeyTurn runs f while nothing else changes an account's keys on the ledger.
func (s *Server) inKeyTurn(ctx context.Context, account string, f func() error) error {
	turn, _ := s.keyTurns.LoadOrStore(account, make(chan struct{}, 1))
	select {
	case turn.(chan struct{}) <- struct{}{}:
		defer func() { <-turn.(chan struct{}) }()
		return f()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// SetKey publishes a key at an account's wallet address, or withdraws it if key is nil.
// It marks a change even if we have no key with that ID, since another disk of ours may.
func (s *Server) SetKey(ctx context.Context, account, id string, key *client.Key) error {
	return s.inKeyTurn(ctx, account, func() error {
		if err := s.recallKeys(ctx, account); err != nil {
			return err
		}
		name := nameKey(account, id)
		var known int
		err := s.store.do(func(t *tx) error {
			known = t.changes(name)
			if key == nil {
				t.setKey(name, nil) // At once, even if the ledger has no space.
				return nil
			}
			key.ID, key.Algorithm, key.Use = id, "EdDSA", "sig"
			others := slices.DeleteFunc(t.keys(account).Keys, func(k client.Key) bool { return k.ID == id })
			if _, ok := publicKey(key); !ok || len(id) > maxURL || len(others) >= maxKeys {
				return wallet.Refuse(protocol.Malformed, "an account has up to %d keys, each an Ed25519 public key as a JWK", maxKeys)
			}
			return nil
		})
		if err != nil {
			return err
		}
		return s.changeKey(ctx, name, key, known)
	})
}

// changeKey makes a key the last change on the ledger, at a number no lower than our disk knows of, and saves it.
func (s *Server) changeKey(ctx context.Context, k keyName, key *client.Key, known int) error {
	text, err := s.changeText(ctx, k, key)
	if err != nil {
		return err
	}
	count, err := s.countMarks(ctx, k.account, k.change, 0)
	if err != nil {
		return err
	}
	var last []byte
	if key != nil && count >= max(known, 1) { // Publishing the same key again takes no slot.
		last, err = s.inscribe(ctx, k.account, k.change(count-1), nil)
	}
	// A slot may turn out to have another change, of an earlier call that failed. Ours then goes after it.
	for ; err == nil && !bytes.Equal(last, text); count++ {
		if count < known {
			err = s.mark(ctx, k.account, k.change(count))
		} else {
			last, err = s.inscribe(ctx, k.account, k.change(count), text)
		}
	}
	if err != nil {
		return err
	}
	return s.store.do(func(t *tx) error {
		t.setKey(k, key)
		t.set(k.entry(), count)
		return nil
	})
}

// changeText returns what stands for a key in a change, once all else that a reader needs is on the ledger.
func (s *Server) changeText(ctx context.Context, k keyName, key *client.Key) ([]byte, error) {
	if key == nil {
		return bareMark, nil
	}
	if err := s.listKey(ctx, k); err != nil {
		return nil, err
	}
	return s.firstPart(ctx, k.account, key)
}

// lastKeyList also returns how many lists there are.
func (s *Server) lastKeyList(ctx context.Context, account string) (digests []string, lists int, err error) {
	text, lists, err := s.lastOf(ctx, account, keyListName)
	return strings.Fields(string(text)), lists, err
}

// listKey returns once the last list has a name. A new list has all that the ledger has a key for, and then as many
// of the withdrawn as fit, the latest first. An empty disk so learns of those, and can write them again after a restore.
func (s *Server) listKey(ctx context.Context, k keyName) error {
	for {
		listed, lists, err := s.lastKeyList(ctx, k.account)
		if err != nil || slices.Contains(listed, k.digest) {
			return err
		}
		if err := s.catchUpKeys(ctx, k.account, listed); err != nil {
			return err
		}
		var next []string
		if err := s.store.do(func(t *tx) error { next = append(t.keyDigests(k.account), k.digest); return nil }); err != nil {
			return err
		}
		next = union(next, nil)
		for _, d := range listed {
			if len(next) < maxListed && !slices.Contains(next, d) {
				next = append(next, d)
			}
		}
		text := []byte(strings.Join(next, " "))
		if ours, err := s.extend(ctx, k.account, keyListName, lists, text); err != nil || ours {
			return err
		}
	}
}

func union(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// ownKeys returns the keys that stand at one of our wallet addresses.
func (s *Server) ownKeys(ctx context.Context, account string) (set keySet, err error) {
	if err := s.recallKeys(ctx, account); err != nil {
		return set, err
	}
	err = s.store.do(func(t *tx) error { set = t.keys(account); return nil })
	return set, err
}

// recallKeys brings an account's keys up to the ledger, once after a start.
func (s *Server) recallKeys(ctx context.Context, account string) error {
	if _, done := s.keysRecalled.Load(account); done {
		return nil
	}
	digests, _, err := s.lastKeyList(ctx, account)
	if err == nil {
		err = s.store.do(func(t *tx) error { digests = union(digests, t.keyDigests(account)); return nil })
	}
	if err != nil || len(digests) == 0 { // A stranger can name any account, so this is not remembered.
		return err
	}
	if err := s.catchUpKeys(ctx, account, digests); err != nil {
		return err
	}
	s.keysRecalled.Store(account, true)
	return nil
}

// catchUpKeys looks up all of a list at once, since a request may be waiting.
func (s *Server) catchUpKeys(ctx context.Context, account string, digests []string) error {
	var lookups errgroup.Group
	for _, d := range digests {
		lookups.Go(func() error { return s.catchUpKey(ctx, keyName{account, d}) })
	}
	return lookups.Wait()
}

// catchUpKey takes the ledger's last change, if our disk lacks it.
func (s *Server) catchUpKey(ctx context.Context, k keyName) error {
	var known int
	if err := s.store.do(func(t *tx) error { known = t.changes(k); return nil }); err != nil {
		return err
	}
	count, err := s.countMarks(ctx, k.account, k.change, known)
	if err != nil || count == known {
		return err
	}
	var key *client.Key
	if _, err := s.readSealed(ctx, k.account, k.change(count-1), &key); err != nil {
		return err
	}
	return s.store.do(func(t *tx) error {
		if t.changes(k) < count { // Or else it has been changed again while we asked.
			t.setKey(k, key)
			t.set(k.entry(), count)
		}
		return nil
	})
}

// mendKeys writes again the changes that a restore has taken from the ledger.
func (s *Server) mendKeys(ctx context.Context) error {
	return each(s.store, changesPrefix, func(entry string, known *int) error {
		var k keyName
		k.account, k.digest, _ = strings.Cut(strings.TrimPrefix(entry, changesPrefix), "/")
		if kept, err := s.hasMark(ctx, k.account, k.change(*known-1)); kept || err != nil {
			return err
		}
		return s.inKeyTurn(ctx, k.account, func() error { return s.mendKey(ctx, k) })
	})
}

// mendKey goes in order, so that the changes have no gap. Only the last has the key, since only the last counts.
func (s *Server) mendKey(ctx context.Context, k keyName) error {
	var key *client.Key
	var known int
	if err := s.store.do(func(t *tx) error { key, known = t.key(k), t.changes(k); return nil }); err != nil {
		return err
	}
	text, err := s.changeText(ctx, k, key)
	if err != nil {
		return err
	}
	count, err := s.countMarks(ctx, k.account, k.change, 0)
	for ; err == nil && count < known-1; count++ {
		err = s.mark(ctx, k.account, k.change(count))
	}
	if err == nil {
		_, err = s.inscribe(ctx, k.account, k.change(known-1), text)
	}
	return err
}
