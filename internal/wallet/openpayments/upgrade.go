package openpayments

import (
	"bytes"
	"context"
	"strings"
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
		for _, key := range set.Keys {
			k := nameKey(strings.TrimPrefix(entry, "keys/"), key.ID)
			if err := s.inKeyTurn(ctx, k.account, func() error { return s.upgradeKey(ctx, k) }); err != nil {
				return err
			}
		}
		return nil
	})
}

// upgradeKey tries only the number after the last that our disk knows of. If that is taken, the key has ended.
func (s *Server) upgradeKey(ctx context.Context, k keyName) error {
	c, err := s.disksChange(k)
	if err != nil || c.Key == nil {
		return err
	}
	if c.count > 0 {
		if last, err := s.inscribe(ctx, k.account, k.change(c.count-1), nil); err != nil || !bytes.Equal(last, bareMark) {
			return err
		}
	}
	if err := s.listKey(ctx, k); err != nil {
		return err
	}
	c.count++
	if _, err = s.writeChange(ctx, k, c, c.count-1); err == nil {
		_, err = s.catchUpKey(ctx, k)
	}
	return err
}
