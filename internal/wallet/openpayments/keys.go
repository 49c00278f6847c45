package openpayments

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

// This file lets an account's keys outlive the wallet's disk, and keeps an old disk from bringing back one that has ended.
//
// The changes under each key ID are numbered, and each is on the ledger before it is confirmed: a sealed key, or none.
// The later of the disk's last change and the ledger's stands. A restored ledger gives numbers out again, so each has a time too.
// A disk may lack an ID altogether, so the ledger also has numbered lists of an account's IDs, of which the last counts.

const (
	maxKeys       = 16
	maxListed     = maxText / (2*sha256.Size + 1) // So many digests fit in a slot.
	changesPrefix = "key-changes/"
	timesPrefix   = "key-times/"
)

type keySet struct {
	Keys []client.Key `json:"keys"`
}

// A keyName is a key's ID at an account, as the store and the ledger know it.
type keyName struct{ account, digest string }

func nameKey(account, id string) keyName { return keyName{account, digest(id)} }

func (k keyName) entry() string            { return changesPrefix + k.account + "/" + k.digest }
func (k keyName) change(number int) string { return fmt.Sprintf("key %s change %d", k.digest, number) }

// A keyChange leaves a key under an ID, or none.
type keyChange struct {
	*client.Key
	// At is in microseconds, and after every change that its maker knew of, whatever the clock said.
	// It is zero for a bare mark, and for what an earlier release or another provider's token has changed.
	At    int64 `json:",omitempty"`
	count int   // Of the changes up to this one.
}

// after needs the clock to have been right only if neither change was made in knowledge of the other.
func (c keyChange) after(other keyChange) bool {
	if c.At != 0 && other.At != 0 && c.At != other.At {
		return c.At > other.At
	}
	return c.count > other.count
}

// A keyTime says which change it is of, since an earlier release counts changes and leaves this as it was.
type keyTime struct {
	At    int64
	Count int
}

func (k keyName) timeEntry() string { return timesPrefix + k.account + "/" + k.digest }

func (t *tx) keyTime(k keyName) (last keyTime) {
	t.get(k.timeEntry(), &last)
	return last
}

func (t *tx) lastChange(k keyName) keyChange {
	c := keyChange{Key: t.key(k), count: t.changes(k)}
	if last := t.keyTime(k); last.Count == c.count {
		c.At = last.At
	}
	return c
}

func (t *tx) setChange(k keyName, c keyChange) {
	t.setKey(k, c.Key)
	t.set(k.entry(), c.count)
	if c.At == 0 {
		t.set(k.timeEntry(), keyTime{At: t.keyTime(k).At}) // The next change must still come after it.
	} else {
		t.set(k.timeEntry(), keyTime{c.At, c.count})
	}
}

// meet reports whether this is the first that the disk hears of an ID. A key from before changes were numbered has none,
// so the count cannot tell a disk that never had it from one that has dropped it.
func (t *tx) meet(k keyName) (first bool) {
	if first = !t.get(k.timeEntry(), new(keyTime)); first {
		t.set(k.timeEntry(), keyTime{})
	}
	return first
}

func keyListName(number int) string { return fmt.Sprintf("list of keys %d", number) }

// unpadded drops the line breaks from a key's x. Base64 skips them even when it is strict, so they could give a key any length.
// Earlier releases kept them: on the disk, on the ledger, and in the bills that such a key made.
var unpadded = strings.NewReplacer("\r", "", "\n", "").Replace

func (t *tx) keys(account string) keySet {
	set := keySet{[]client.Key{}}
	t.get("keys/"+account, &set)
	for i := range set.Keys {
		set.Keys[i].X = unpadded(set.Keys[i].X)
	}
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
		kept := *key
		kept.X = unpadded(key.X)
		set.Keys = append(set.Keys, kept)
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
	if key != nil && !utf8.ValidString(id) {
		return wallet.Refuse(protocol.Malformed, "a key's ID must be UTF-8")
	}
	if key != nil {
		key.X = unpadded(key.X)
	}
	id = string([]rune(id)) // An earlier release took any bytes, and stored U+FFFD for each that was not.
	return s.inKeyTurn(ctx, account, func() error {
		if err := s.recallKeys(ctx, account); err != nil {
			return err
		}
		name := nameKey(account, id)
		var known int
		var latest int64
		err := s.store.do(func(t *tx) error {
			known, latest = t.changes(name), t.keyTime(name).At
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
		return s.changeKey(ctx, name, key, known, latest)
	})
}

// changeKey makes a key the last change on the ledger, after the number and the time that our disk knows of, and saves it.
// Publishing the same key again is a change too: it must outrank a withdrawal that only another disk knows of.
func (s *Server) changeKey(ctx context.Context, k keyName, key *client.Key, known int, latest int64) error {
	// A slot may turn out to have another change, of an earlier call that failed. Ours then goes after it.
	for {
		var last keyChange
		var calls errgroup.Group
		calls.Go(func() error { return s.listKey(ctx, k) })
		calls.Go(func() (err error) { last, err = s.ledgersChange(ctx, k, known); return err })
		if err := calls.Wait(); err != nil {
			return err
		}
		c := keyChange{key, max(s.now().UnixMicro(), latest+1, last.At+1), max(known, last.count) + 1}
		if ours, err := s.writeChange(ctx, k, c, last.count); err != nil {
			return err
		} else if ours {
			return s.store.do(func(t *tx) error { t.setChange(k, c); return nil })
		}
	}
}

// writeChange goes on from the changes that the ledger has, so that they have no gap, and reports whether it now has ours.
// Those in between are bare marks, since only the last counts. The key must be listed first.
func (s *Server) writeChange(ctx context.Context, k keyName, c keyChange, kept int) (bool, error) {
	s.register.note(k.account)
	text, err := s.firstPart(ctx, k.account, k.change(c.count-1), c)
	for ; err == nil && kept < c.count-1; kept++ {
		err = s.mark(ctx, k.account, k.change(kept))
	}
	if err != nil {
		return false, err
	}
	found, err := s.inscribe(ctx, k.account, k.change(c.count-1), text)
	return bytes.Equal(found, text), err
}

// ledgersChange returns the last that the ledger has. That takes two reads if it has as many as we know of.
func (s *Server) ledgersChange(ctx context.Context, k keyName, known int) (c keyChange, err error) {
	text, count, err := s.lastFrom(ctx, k.account, k.change, known)
	if err == nil {
		_, err = s.openSealed(ctx, k.account, k.change(count-1), text, &c)
	}
	c.count = count
	return c, err
}

// keptChange reports whether the ledger has a change under its number. All that have no time look alike.
func (s *Server) keptChange(ctx context.Context, k keyName, c keyChange) (bool, error) {
	text, err := s.inscribe(ctx, k.account, k.change(c.count-1), nil)
	if err != nil || len(text) == 0 {
		return false, err
	}
	var found keyChange
	_, err = s.openSealed(ctx, k.account, k.change(c.count-1), text, &found)
	return found.At == c.At, err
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
	s.register.note(account)
	return nil
}

// catchUpKeys looks up all of a list at once, since a request may be waiting.
func (s *Server) catchUpKeys(ctx context.Context, account string, digests []string) error {
	var lookups errgroup.Group
	for _, d := range digests {
		lookups.Go(func() error {
			_, err := s.catchUpKey(ctx, keyName{account, d})
			return err
		})
	}
	return lookups.Wait()
}

func (s *Server) disksChange(k keyName) (c keyChange, err error) {
	err = s.store.do(func(t *tx) error { c = t.lastChange(k); return nil })
	return c, err
}

// catchUpKey takes the ledger's last change if it is later than our disk's, and returns it in any case.
func (s *Server) catchUpKey(ctx context.Context, k keyName) (theirs keyChange, err error) {
	ours, err := s.disksChange(k)
	if err == nil {
		theirs, err = s.ledgersChange(ctx, k, ours.count)
	}
	if bare := theirs.Key == nil && theirs.At == 0; err == nil && bare && (theirs.count > ours.count || ours == keyChange{}) {
		_, err = s.readSealed(ctx, k.account, k.copyName(theirs.count), &theirs.Key)
	}
	if err != nil {
		return theirs, err
	}
	if theirs.count > ours.count && ours.after(theirs) {
		// If it follows ours, then its maker had a slow clock and could not read our time.
		if kept, err := s.keptChange(ctx, k, ours); err != nil {
			return theirs, err
		} else if kept {
			theirs.At = 0
		}
	}
	return theirs, s.store.do(func(t *tx) error {
		now := t.lastChange(k) // It may have been changed again while we asked.
		if theirs.after(ours) && theirs.after(now) {
			t.setChange(k, theirs)
		} else if now.count == 0 && t.meet(k) && now.Key == nil {
			t.setKey(k, theirs.Key)
		}
		return nil
	})
}

// mendKeys writes again the changes that a restore has taken from the ledger.
func (s *Server) mendKeys(ctx context.Context) error { return s.mendKeysUnder(ctx, "") }

func (s *Server) mendKeysUnder(ctx context.Context, prefix string) error {
	return each(s.store, changesPrefix+prefix, func(entry string, _ *int) error {
		var k keyName
		k.account, k.digest, _ = strings.Cut(strings.TrimPrefix(entry, changesPrefix), "/")
		s.register.note(k.account)
		ours, err := s.disksChange(k)
		if err != nil {
			return err
		}
		if kept, err := s.keptChange(ctx, k, ours); kept || err != nil {
			return err
		}
		if open, err := s.mendable(ctx, k.account); !open {
			return err
		}
		return s.inKeyTurn(ctx, k.account, func() error { return s.mendKey(ctx, k) })
	})
}

// mendKey leaves the disk and the ledger with the later of their last changes. Ours keeps its time.
func (s *Server) mendKey(ctx context.Context, k keyName) error {
	for {
		theirs, err := s.catchUpKey(ctx, k)
		if err != nil {
			return err
		}
		ours, err := s.disksChange(k)
		if err != nil || !ours.after(theirs) {
			return err
		}
		if err := s.listKey(ctx, k); err != nil {
			return err
		}
		ours.count = max(ours.count, theirs.count+1)
		if written, err := s.writeChange(ctx, k, ours, theirs.count); err != nil {
			return err
		} else if written {
			return s.store.do(func(t *tx) error { t.setChange(k, ours); return nil })
		}
	}
}
