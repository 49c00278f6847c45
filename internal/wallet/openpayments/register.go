package openpayments

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.com/relay/internal/node"
)

// This file keeps a register, on the ledger, of the accounts that have keys or grants with consent. A disk that lacks
// one would otherwise read it only when a request names it, and till then a restore could take its endings for good.
// All of this is done in the background: no request waits for it.

// registerWidth is how many slots of the register are read at once, and how many accounts' keys, and as many accounts' grants.
// Each account has up to some 64 reads under way, so together they take at most half of the wallet's room for reads.
const registerWidth = 16

type register struct {
	accounts sync.Map  // Those that we know to have keys or grants, and for each whether the ledger's register has it.
	news     node.Bell // There is another.
}

func registerName(number int) string { return fmt.Sprintf("register of accounts %d", number) }

func (r *register) note(account string) {
	if _, known := r.accounts.LoadOrStore(account, false); !known {
		r.news.Ring()
	}
}

// unwritten returns as many of the accounts that the ledger's register lacks as fit in a slot.
func (r *register) unwritten() (accounts []string) {
	size := 0
	for account, written := range r.accounts.Range {
		if written.(bool) {
			continue
		}
		if size += len(account.(string)) + 1; size > maxText {
			break
		}
		accounts = append(accounts, account.(string))
	}
	slices.Sort(accounts)
	return accounts
}

// keepRegister reads the register, and then both adds to it and catches up its accounts, until ctx ends.
func (s *Server) keepRegister(ctx context.Context, anchor string) {
	var accounts []string
	if !insist(ctx, func() (err error) { accounts, err = s.readRegister(ctx, anchor); return err }) {
		return
	}
	var work sync.WaitGroup
	defer work.Wait()
	work.Go(func() { repeat(ctx, s.register.news, func() error { return s.extendRegister(ctx, anchor) }) })
	// Keys do not wait for grants, which take longer with every payment made under them.
	work.Go(func() { recallEach(ctx, accounts, s.recallEveryKey) })
	recallEach(ctx, accounts, s.recallAccount)
}

// recallEach takes several accounts at once, so that one with a long past, or one that keeps failing, holds up no other.
func recallEach(ctx context.Context, accounts []string, recall func(context.Context, string) error) {
	var work errgroup.Group
	work.SetLimit(registerWidth)
	for _, account := range accounts {
		if ctx.Err() != nil {
			break
		}
		work.Go(func() error {
			insist(ctx, func() error { return recall(ctx, account) })
			return nil
		})
	}
	_ = work.Wait() // None fails.
}

func (s *Server) readRegister(ctx context.Context, anchor string) (accounts []string, err error) {
	for first := 0; ; first += registerWidth {
		var texts [registerWidth][]byte
		var reads errgroup.Group
		for i := range texts {
			reads.Go(func() (err error) {
				texts[i], err = s.inscribe(ctx, anchor, registerName(first+i), nil)
				return err
			})
		}
		if err := reads.Wait(); err != nil {
			return nil, err
		}
		for _, text := range texts {
			if len(text) == 0 {
				return accounts, nil
			}
			for account := range strings.FieldsSeq(string(text)) {
				s.register.accounts.Store(account, true)
				accounts = append(accounts, account)
			}
		}
	}
}

func (s *Server) extendRegister(ctx context.Context, anchor string) error {
	for accounts := s.register.unwritten(); len(accounts) > 0; accounts = s.register.unwritten() {
		_, slots, err := s.lastOf(ctx, anchor, registerName)
		if err != nil {
			return err
		}
		if ours, err := s.extend(ctx, anchor, registerName, slots, []byte(strings.Join(accounts, " "))); err != nil {
			return err
		} else if ours {
			for _, account := range accounts {
				s.register.accounts.Store(account, true)
			}
		}
	}
	return nil
}

// recallEveryKey catches up the IDs on all of an account's lists, since withdrawn ones drop off the last.
func (s *Server) recallEveryKey(ctx context.Context, account string) error {
	seen := map[string]bool{}
	for number := 0; ; number++ {
		text, err := s.inscribe(ctx, account, keyListName(number), nil)
		if err != nil || len(text) == 0 {
			return err
		}
		digests := slices.DeleteFunc(strings.Fields(string(text)), func(d string) bool { return seen[d] })
		if err := s.catchUpKeys(ctx, account, digests); err != nil {
			return err
		}
		for _, d := range digests {
			seen[d] = true
		}
	}
}
