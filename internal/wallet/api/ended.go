package api

import (
	"context"
	"sync"

	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
)

// This file lets bills and webhooks keep up with a ledger that grows by more than a page while a page is read.
// A page spans at least as many cursors as it has escrows, so we can ask for the next ones without waiting for it.

// maxAhead is how many pages one reader asks for in a round. They do not all leave at once: the ledger
// client's window for reads holds 8 pages, for all of the wallet's readers together, and the rest wait their turn.
const maxAhead = 32

// Ended reads every account's payments that ended after a cursor. After
// protocol.Present there are none, and the page says where the present is.
func (c core) Ended(ctx context.Context, after uint64) (wallet.Page, error) {
	present, err := ask(ctx, c, func(w *wallet.Wallet, done wallet.Answer[uint64]) { done(w.Cursor(), nil) })
	if err != nil || after == protocol.Present {
		return wallet.Page{Next: present}, err
	}
	return readAhead(after, present, func(from uint64) (wallet.Page, error) { return c.History(ctx, "", from, false) })
}

// readAhead reads on from a cursor, and returns as one page all that it got without a gap. That has no Parties.
// The present only says how much to ask for: twice what we lack, since the ledger goes on growing meanwhile.
func readAhead(after, present uint64, read func(from uint64) (wallet.Page, error)) (wallet.Page, error) {
	behind := present - min(after, present)
	pages := make([]wallet.Page, min(1+behind/(customer.PageSize/2), maxAhead))
	errs := make([]error, len(pages))
	start := func(i int) uint64 { return after + uint64(i)*customer.PageSize }
	var reading sync.WaitGroup
	for i := range pages {
		reading.Go(func() { pages[i], errs[i] = read(start(i)) })
	}
	reading.Wait()

	all := pages[0]
	all.Parties = nil
	for i := 1; i < len(pages) && all.More && start(i) <= all.Next && errs[i] == nil; i++ {
		extend(&all, pages[i])
	}
	return all, errs[0]
}

// extend adds what is new in a page that starts no later than where another ends.
func extend(page *wallet.Page, next wallet.Page) {
	if next.Next <= page.Next {
		return
	}
	for _, e := range next.Events {
		if e.Cursor > page.Next {
			page.Events = append(page.Events, e)
		}
	}
	if next.Latest.Cursor > page.Latest.Cursor {
		page.Latest = next.Latest
	}
	page.Next, page.More = next.Next, next.More
}
