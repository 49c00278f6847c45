package openpayments

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	"example.com/relay/client"
)

// This file puts on the ledger the grants and keys that an earlier release kept only on the disk. No request waits for it.

// upgradeGrants comes after the grants are caught up, so the ledger has all their acts.
func (s *Server) upgradeGrants(ctx context.Context) error {
	return each(s.store, grants.key(""), func(_ string, g *grant) error {
		if g.Acts == 0 {
			return nil
		}
		kept, err := s.hasMark(ctx, g.account(), grantTermsName(g.ID))
		if !kept && err == nil {
			err = s.enrol(ctx, g) // To be on the roll twice does no harm.
		}
		if takesNoMarks(err) {
			return nil
		}
		return err
	})
}

func (s *Server) upgradeKeys(ctx context.Context) error {
	return each(s.store, "keys/", func(entry string, set *keySet) error {
		account := strings.TrimPrefix(entry, "keys/")
		if slices.ContainsFunc(set.Keys, func(k client.Key) bool { return k.X != unpadded(k.X) }) {
			if err := s.store.do(func(t *tx) error { t.set(entry, t.keys(account)); return nil }); err != nil {
				return err
			}
		}
		for _, key := range set.Keys {
			k := nameKey(account, key.ID)
			if err := s.inKeyTurn(ctx, k.account, func() error { return s.upgradeKey(ctx, k) }); err != nil {
				return err
			}
		}
		return nil
	})
}

// copyName is where the ledger keeps the key that so many changes left, if the last of them is a bare mark or there were none.
// A copy cannot be a change of its own: an earlier release would take that for the key's end.
func (k keyName) copyName(count int) string {
	return fmt.Sprintf("key %s after %d changes", k.digest, count)
}

func (s *Server) upgradeKey(ctx context.Context, k keyName) error {
	if _, err := s.catchUpKey(ctx, k); err != nil {
		return err
	}
	c, err := s.disksChange(k)
	if err != nil || c.Key == nil {
		return err
	}
	if c.count > 0 {
		if last, err := s.inscribe(ctx, k.account, k.change(c.count-1), nil); err != nil || !bytes.Equal(last, bareMark) {
			return err
		}
	}
	s.register.note(k.account)
	if err := s.listKey(ctx, k); err != nil {
		return err
	}
	name := k.copyName(c.count)
	if kept, err := s.hasMark(ctx, k.account, name); kept || err != nil {
		return err
	}
	text, err := s.firstPart(ctx, k.account, name, c.Key)
	if err == nil {
		_, err = s.inscribe(ctx, k.account, name, text)
	}
	return err
}
