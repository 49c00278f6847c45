// Package search finds payments in an account's history, for the people who answer customers' questions.
//
// A ledger finds an escrow only by its slot, and an index of anything else would add work to every payment. So the
// wallet reads an account's history when somebody first searches it, from the present back and only as far as that
// search needs, and remembers a few numbers for each payment. It is a cache: nothing is saved, and a new era drops it.
package search

import (
	"cmp"
	"context"
	"hash/maphash"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

const (
	// maxEntries takes about 120 MB. What lies beyond is read from the ledger at each search.
	maxEntries  = 1 << 21
	maxAccounts = 1 << 10
	// maxBehind is how many pages an index may have to catch up on, beyond its own length, before it is quicker to begin again.
	maxBehind = 16
	perPage   = 200
)

// An Entry is what is remembered of one end of an ended payment. Texts are digests, so a match must be checked against the payment.
type Entry struct {
	Cursor      uint64
	At          protocol.Instant
	Size        int64 // As in client.Filter.
	Change      int64 // To the account's balance.
	ID, Returns uint64
	with, on    uint32 // The counterparty, and its ledger.
}

var seed = maphash.MakeSeed()

// Digest is zero only for no text.
func Digest(text string) uint64 {
	if text == "" {
		return 0
	}
	return maphash.String(seed, text) | 1
}

// Counterparty is the address at a payment's other end.
func Counterparty(p *client.Payment) string {
	if p.Incoming {
		return p.Sender
	}
	return p.Receiver
}

// LedgerOf takes an address, or a ledger.
func LedgerOf(address string) string {
	ledger, _, _ := strings.Cut(address, ":")
	return ledger
}

// Size is what a payment moved or was to move, in the asset of its own end. It is zero for an order to another ledger that was never priced.
func Size(p *client.Payment) int64 {
	if p.Incoming || p.Cost == 0 && LedgerOf(p.Sender) == LedgerOf(p.Receiver) {
		return p.Amount
	}
	return p.Cost
}

// Change is what a payment has done to the balance at its own end.
func Change(p *client.Payment) int64 {
	switch {
	case p.State != client.Paid:
		return 0
	case p.Incoming:
		return p.Amount
	}
	return -Size(p)
}

func entryOf(e *client.Event) Entry {
	p := &e.Payment
	with := Counterparty(p)
	return Entry{
		Cursor: e.Cursor, At: protocol.Instant(p.Updated.UnixMicro()), Size: Size(p), Change: Change(p),
		ID: Digest(p.ID), Returns: Digest(p.Returns), with: uint32(Digest(with)), on: uint32(Digest(LedgerOf(with))),
	}
}

// A Filter is a client's, ready to be tried on many entries.
type Filter struct {
	client.Filter
	from, until protocol.Instant
	party       uint32
	wholeLedger bool
}

// NewFilter takes one whose parts have been checked.
func NewFilter(f client.Filter) *Filter {
	made := &Filter{Filter: f, until: protocol.Never, party: uint32(Digest(f.Counterparty)), wholeLedger: !strings.Contains(f.Counterparty, ":")}
	if made.from = protocol.Instant(f.From.UnixMicro()); !f.Until.IsZero() {
		made.until = protocol.Instant(f.Until.UnixMicro())
	}
	return made
}

// MayPick is true of every entry whose payment the filter picks, and of very few others.
func (f *Filter) MayPick(e *Entry) bool {
	return f.from <= e.At && e.At < f.until && f.Least <= e.Size && (f.Most == 0 || e.Size <= f.Most) &&
		(f.party == 0 || f.wholeLedger && e.on == f.party || !f.wholeLedger && e.with == f.party)
}

// Picks is exact.
func (f *Filter) Picks(e *client.Event) bool {
	with := Counterparty(&e.Payment)
	return f.MayPick(new(entryOf(e))) && (f.Counterparty == "" || f.Counterparty == with || f.Counterparty == LedgerOf(with))
}

// A Reader reads a page of one account's history beyond a cursor.
type Reader func(ctx context.Context, from uint64, backward bool) (wallet.Page, error)

// Indexes has those of the accounts that were searched last. The zero value is ready, and is safe for concurrent use.
type Indexes struct {
	mu    sync.Mutex
	all   map[string]*index
	clock uint64
}

// An index has every entry between two cursors. Its slices are only ever added to, so a walk reads them without its turn.
type index struct {
	turn chan struct{} // Held to read a page into it.
	used uint64
	size atomic.Int64
	span
}

type span struct {
	era          protocol.EraID
	newer, older []Entry // Each goes outwards from where the index began.
	top, bottom  uint64  // Those to go on from. The bottom is zero until a page has been read.
	whole        bool    // Nothing is older.
}

// of returns an account's index, and drops those that were used longest ago if there is no room.
func (x *Indexes) of(account string) *index {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.all == nil {
		x.all = map[string]*index{}
	}
	if x.all[account] == nil {
		x.all[account] = &index{turn: make(chan struct{}, 1)}
	}
	x.clock++
	x.all[account].used = x.clock
	for {
		oldest, size := account, int64(0)
		for name, i := range x.all {
			if size += i.size.Load(); i.used < x.all[oldest].used {
				oldest = name
			}
		}
		if oldest == account || size <= maxEntries && len(x.all) <= maxAccounts {
			return x.all[account]
		}
		delete(x.all, oldest)
	}
}

// ErrNewEra ends a walk during which the ledger was restored.
var ErrNewEra = wallet.Refuse(protocol.Unavailable, "the ledger was restored during the search: ask again")

// Walk shows visit the entries of an account that lie between two cursors, the newest first, for as long as it returns true.
func (x *Indexes) Walk(ctx context.Context, account string, read Reader, after, before uint64, visit func(*Entry) bool) error {
	i := x.of(account)
	defer x.of(account) // It may have grown.
	s, err := i.change(ctx, func(s *span) error { return s.catchUp(ctx, read) })
	if err != nil {
		return err
	}
	show := func(e *Entry) bool { return e.Cursor > after && (e.Cursor >= before || visit(e)) }
	for n := len(s.newer) - 1; n >= 0; n-- {
		if !show(&s.newer[n]) {
			return nil
		}
	}
	for era, entries := s.era, s.older; ; {
		for n := range entries {
			if !show(&entries[n]) {
				return nil
			}
		}
		if s.whole || s.bottom <= after+1 {
			return nil
		}
		if s, entries, err = i.further(ctx, read, s); err == nil && s.era != era {
			err = ErrNewEra
		}
		if err != nil {
			return err
		}
	}
}

// change returns what the index is afterwards.
func (i *index) change(ctx context.Context, f func(*span) error) (span, error) {
	select {
	case i.turn <- struct{}{}:
		defer func() { <-i.turn }()
		err := f(&i.span)
		i.size.Store(int64(len(i.newer) + len(i.older)))
		return i.span, err
	case <-ctx.Done():
		return span{}, ctx.Err()
	}
}

// further returns the entries that come next for a walk, and where it then is. Another walk may have read them already.
func (i *index) further(ctx context.Context, read Reader, at span) (next span, entries []Entry, err error) {
	kept := false
	next, err = i.change(ctx, func(s *span) error {
		if kept = s.era == at.era && s.bottom != 0 && s.bottom <= at.bottom && at.bottom <= s.top; !kept || s.bottom < at.bottom || s.whole {
			return nil
		}
		if kept = len(s.newer)+len(s.older) < maxEntries; !kept {
			return nil
		}
		return s.readOlder(ctx, read)
	})
	if err != nil {
		return next, nil, err
	}
	if !kept {
		next = span{era: at.era, bottom: at.bottom}
		err = next.readOlder(ctx, read)
		return next, next.older, err
	}
	first, _ := slices.BinarySearchFunc(next.older, at.bottom-1, func(e Entry, cursor uint64) int { return cmp.Compare(cursor, e.Cursor) })
	return next, next.older[first:], nil
}

func (s *span) readOlder(ctx context.Context, read Reader) error {
	page, err := read(ctx, s.bottom, true)
	switch {
	case err != nil:
		return err
	case s.bottom == protocol.Present && len(page.Escrows) > 0:
		s.era, s.top = page.Era, page.Escrows[0].Cursor
	case s.bottom == protocol.Present && page.More:
		s.era, s.top = page.Era, page.Next
	case s.bottom == protocol.Present:
		s.era = page.Era
	case page.Era != s.era:
		return ErrNewEra
	}
	s.older, s.bottom, s.whole = appendEntries(s.older, page), page.Next, !page.More
	return nil
}

func appendEntries(to []Entry, page wallet.Page) []Entry {
	for n := range page.Events {
		to = append(to, entryOf(&page.Events[n]))
	}
	return to
}

// catchUp brings it up to the present.
func (s *span) catchUp(ctx context.Context, read Reader) error {
	for pages := maxBehind + (len(s.newer)+len(s.older))/perPage; s.top != 0 && pages > 0 && len(s.newer) < maxEntries/2; pages-- {
		page, err := read(ctx, s.top, false)
		if why := wallet.RefusalOf(err); err == nil && page.Era != s.era || why == protocol.Archived || why == protocol.TooOld {
			break
		} else if err != nil {
			return err
		}
		if s.newer, s.top = appendEntries(s.newer, page), max(s.top, page.Next); !page.More {
			return nil
		}
	}
	fresh := span{bottom: protocol.Present}
	err := fresh.readOlder(ctx, read)
	if err == nil {
		*s = fresh
	}
	return err
}
