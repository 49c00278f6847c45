package openpayments

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"example.com/relay/internal/node"
)

// This file keeps a register, on the ledger, of the accounts that have keys or grants with consent. A disk that lacks
// one would otherwise read it only when a request names it, and till then a restore could take its endings for good.
// All of this is done in the background: no request waits for it.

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
	var writing sync.WaitGroup
	defer writing.Wait()
	writing.Go(func() { repeat(ctx, s.register.news, func() error { return s.extendRegister(ctx, anchor) }) })
	for _, account := range accounts {
		if !insist(ctx, func() error { return s.recallAccount(ctx, account) }) || !insist(ctx, func() error { return s.recallEveryKey(ctx, account) }) {
			return
		}
	}
}

func (s *Server) readRegister(ctx context.Context, anchor string) (accounts []string, err error) {
	for number := 0; ; number++ {
		text, err := s.inscribe(ctx, anchor, registerName(number), nil)
		if err != nil || len(text) == 0 {
			return accounts, err
		}
		for account := range strings.FieldsSeq(string(text)) {
			s.register.accounts.Store(account, true)
			accounts = append(accounts, account)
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
