package outcomes

import (
	"context"
	"log/slog"
	"slices"
	"sync"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
)

// maxAhead is how many pages one reader asks for at once, which is as many as the ledger's client lets leave.
const maxAhead = 8

// Read passes on the outcomes between two cursors from the ledger's history. The wallet must have seen the
// second, so that the ledger has come that far. It repeats a read that fails, until ctx ends or take fails.
// It waits for volumes that are away, unless around is given what it passes over.
func (s *Source) Read(ctx context.Context, after, through uint64, take Take, around Around) error {
	read := func(from uint64) (wallet.Page, error) { return s.ledger.History(ctx, "", from, false) }
	for after < through {
		page, err := readAhead(after, through, read)
		if around != nil && customer.RefusalOf(err) == protocol.Archived {
			var end uint64
			if end, err = s.endOfGap(after, through, read); err == nil {
				if err := around(after, end); err != nil {
					return err
				}
				after = end
				continue
			}
		}
		if wait := readAgain; err != nil {
			if customer.RefusalOf(err) == protocol.Archived {
				wait = archiveAgain
				s.complain(after)
			}
			if !node.Sleep(ctx, wait) {
				return ctx.Err()
			}
			continue
		}
		after = through
		if page.More {
			after = min(page.Next, through)
		}
		if err := take(slices.DeleteFunc(page.Events, func(e client.Event) bool { return e.Cursor > after }), after); err != nil {
			return err
		}
	}
	return nil
}

func (s *Source) complain(after uint64) {
	s.complaints.Do(func() {
		slog.Error("some outcomes are held back, and none is skipped, until the ledger's operator brings old volumes back to its archive", "after_cursor", after)
	})
}

// endOfGap finds a cursor from which the history can be read, just beyond one from which it cannot.
// If there are several gaps it may pass over more than one, with what lies between them.
func (s *Source) endOfGap(after, through uint64, read func(from uint64) (wallet.Page, error)) (uint64, error) {
	s.complain(after)
	for last := s.lastGapEnd.Load(); after+1 < through; {
		try := after + (through-after)/2
		if after < last && last < through { // As a rule nothing has changed.
			try = last
		} else if last == through {
			try = last - 1
		}
		switch _, err := read(try); {
		case err == nil:
			through = try
		case customer.RefusalOf(err) == protocol.Archived:
			after = try
		default:
			return 0, err
		}
	}
	s.lastGapEnd.Store(through)
	return through, nil
}

// readAhead reads on from one cursor towards another, and returns as one page all that it got without a gap.
// A page spans at least as many cursors as it has escrows, so we can ask for the next ones without waiting for it.
func readAhead(after, through uint64, read func(from uint64) (wallet.Page, error)) (wallet.Page, error) {
	pages := make([]wallet.Page, min(1+(through-after)/customer.PageSize, maxAhead))
	errs := make([]error, len(pages))
	start := func(i int) uint64 { return after + uint64(i)*customer.PageSize }
	var reading sync.WaitGroup
	for i := range pages {
		reading.Go(func() { pages[i], errs[i] = read(start(i)) })
	}
	reading.Wait()

	all := pages[0]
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
	page.Next, page.More = next.Next, next.More
}
