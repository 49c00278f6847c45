package state

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A row that is finished with can be shelved. It then stays on the ledger's disk, takes none of the quota, and is not read at a start.
// No View has it, but one that is given it by With. See journal/object-storage.md.
//
// A row leaves the others and comes to the shelf in one Write, and is never taken off it. So whatever a View lacks because it was shelved,
// a later Fetch finds. A restore takes both back together, and a restore or a theft puts a shelved row in doubt as it does any other.
//
// The ledger keeps the shelf in order, so it is shown a little of each key: a hash of it up to its first dot, and the next orderSize bytes.

const groupSize, orderSize = 12, 18

// shelfBound is where the names begin of the rows whose keys begin with something. With a filler of 0xff, it is where they end.
func (s *sealer) shelfBound(key string, filler byte) []byte {
	group, rest, _ := strings.Cut(key, ".")
	hash := protocol.Digest("group of rows", &s.secret, &group)
	rest = rest[:min(len(rest), orderSize)]
	return slices.Concat([]byte(protocol.Shelf), hash[:groupSize], []byte(rest), bytes.Repeat([]byte{filler}, orderSize-len(rest)))
}

func (s *sealer) shelfName(key string) []byte { return append(s.shelfBound(key, 0), s.name(key)...) }

// Shelve moves a row to the shelf, if it exists. Its key must have a dot. If the row is set again, that hides the shelved one.
func (t *Tx) Shelve(key string) {
	it, found := t.table.byKey.Get(&item{Row: Row{Key: key}})
	if !found {
		return
	} else if !strings.Contains(key, ".") || it.Expires != 0 {
		t.err = fmt.Errorf("state: the row %.64q cannot be shelved", key)
		return
	}
	sealed := t.sealer.sealAs(t.sealer.shelfName(key), it.Row)
	t.Delete(key)
	if t.changes[string(sealed.Key)] = sealed; t.short {
		t.growth += sealed.Size()
	}
}

// A fetch is a read of the shelf that waits for the core.
type fetch struct {
	list *protocol.List
	life *life
	page chan *protocol.Rows // It is closed if there is none.
}

func (s *Store) sendFetches() {
	s.mu.Lock()
	fetches := s.fetches
	s.fetches = nil
	s.mu.Unlock()
	for _, f := range fetches {
		if f.life != s.life {
			continue
		}
		s.request(f.list, func(r *protocol.Reply) {
			if page, ok := r.Body.(*protocol.Rows); ok && s.holds(&page.Tenure) {
				f.page <- page
			}
			close(f.page)
		})
	}
}

func (s *Store) fetchPage(ctx context.Context, l *life, m protocol.List) (*protocol.Rows, error) {
	f := fetch{&m, l, make(chan *protocol.Rows, 1)}
	s.mu.Lock()
	s.fetches = append(s.fetches, f)
	s.mu.Unlock()
	s.due.Store(true)
	s.Wake()
	select {
	case page := <-f.page:
		if page != nil {
			return page, nil
		}
	case <-l.ended:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	return nil, protocol.Unavailable
}

// Fetch is Scan for the shelf, given a prefix that has a dot. It returns at least so many rows, unless there are no more.
func (s *Store) Fetch(ctx context.Context, prefix, beyond string, backward bool, least int) (rows []Row, more bool, _ error) {
	s.mu.Lock()
	l, sealer, err := s.life, s.queue.sealer, s.refusal(nil)
	s.mu.Unlock()
	if err != nil {
		return nil, false, err
	}
	last := bytes.Repeat([]byte{0xff}, nameSize+1)
	m := protocol.List{After: sealer.shelfBound(prefix, 0), Before: append(sealer.shelfBound(prefix, 0xff), last...), Backward: backward, Limit: least + 2}
	if beyond != "" && backward {
		m.Before = append(sealer.shelfBound(beyond, 0), last...)
	} else if beyond != "" {
		m.After = sealer.shelfBound(beyond, 0)
	}
	// Rows that are alike in what the ledger sees come in any order, so only those count that are followed by one which is not.
	var alike []Row
	var place []byte
	for more = true; more && len(rows) < least; {
		page, err := s.fetchPage(ctx, l, m)
		if err != nil {
			return nil, false, err
		}
		for _, r := range page.Rows {
			if next := r.Key[:max(len(r.Key)-nameSize, 0)]; !bytes.Equal(next, place) {
				rows, alike, place = append(rows, alike...), nil, next
			}
			switch it, err := sealer.unseal(r); {
			case errors.Is(err, wire.ErrTooNew):
				return nil, false, err
			case err != nil, !bytes.Equal(r.Key, sealer.shelfName(it.Key)), !strings.HasPrefix(it.Key, prefix): // The first two are a thief's.
			case beyond == "", backward && it.Key < beyond, !backward && it.Key > beyond:
				alike = append(alike, s.Peek().offShelf(it.Row))
			}
			if backward {
				m.Before = r.Key
			} else {
				m.After = r.Key
			}
		}
		if more = page.More && len(page.Rows) > 0; !more {
			rows = append(rows, alike...)
		}
	}
	if slices.SortFunc(rows, compareRows); backward {
		slices.Reverse(rows)
	}
	return rows, more, nil
}

// offShelf takes from a shelved row the doubt of a theft, if the provider has vouched for its kind since.
func (v View) offShelf(r Row) Row {
	if k, _ := kindOf(r.Key); k.shelvedAs != "" && v.Robbed() && !v.AwaitsWord(k.shelvedAs) {
		r.Vouched, r.Doubted = true, r.Doubted && !r.OnlyRobbed
	}
	return r
}

// HasShelved reports whether the shelf has any row.
func (s *Store) HasShelved(ctx context.Context) (bool, error) {
	s.mu.Lock()
	l, err := s.life, s.refusal(nil)
	s.mu.Unlock()
	if err != nil {
		return false, err
	}
	end := append([]byte(protocol.Shelf), bytes.Repeat([]byte{0xff}, groupSize+orderSize+nameSize+1)...)
	page, err := s.fetchPage(ctx, l, protocol.List{After: []byte(protocol.Shelf), Before: end, Limit: 1})
	return err == nil && len(page.Rows) > 0, err
}

func compareRows(a, b Row) int { return strings.Compare(a.Key, b.Key) }

// With returns a View that also has some shelved rows, wherever it has no other.
func (v View) With(shelved ...Row) View {
	if len(shelved) > 0 {
		v.shelved = slices.Concat(v.shelved, shelved)
		slices.SortStableFunc(v.shelved, compareRows)
		v.shelved = slices.CompactFunc(v.shelved, func(a, b Row) bool { return a.Key == b.Key })
	}
	return v
}

// merged adds those of a View's shelved rows to a Scan's.
func (v View) merged(scan iter.Seq[Row], prefix, beyond string, backward bool) iter.Seq[Row] {
	before := func(a, b string) bool { return a != b && a < b != backward }
	return func(yield func(Row) bool) {
		left := slices.DeleteFunc(slices.Clone(v.shelved), func(r Row) bool {
			return !strings.HasPrefix(r.Key, prefix) || beyond != "" && !before(beyond, r.Key)
		})
		if backward {
			slices.Reverse(left)
		}
		for r := range scan {
			for ; len(left) > 0 && !before(r.Key, left[0].Key); left = left[1:] {
				if left[0].Key != r.Key && !yield(v.judge(left[0])) {
					return
				}
			}
			if !yield(r) {
				return
			}
		}
		for _, r := range left {
			if !yield(v.judge(r)) {
				return
			}
		}
	}
}

type recalledKey struct{}

// recalled are the rows that a context carries, and the life in which they were read.
type recalled struct {
	rows []Row
	life *life
}

// Recall returns a context with which Read, Do and PeekFor also see the shelved rows under a prefix, and any that are shelved meanwhile.
// It sees only the first few, and those must be of a kind that is never deleted.
func (s *Store) Recall(ctx context.Context, prefix string) (context.Context, error) {
	s.mu.Lock()
	l, view := s.life, s.Peek()
	s.mu.Unlock()
	had, _ := ctx.Value(recalledKey{}).(recalled)
	if had.life != nil && had.life != l {
		return ctx, protocol.Unavailable
	}
	const few = 16
	var rows []Row
	looked := 0
	view.table.byKey.AscendGreaterOrEqual(&item{Row: Row{Key: prefix}}, func(it *item) bool {
		if it.Expires == 0 && strings.HasPrefix(it.Key, prefix) {
			rows = append(rows, it.Row)
		}
		looked++
		return strings.HasPrefix(it.Key, prefix) && looked < few
	})
	if _, found := view.stored(prefix); !found {
		shelved, _, err := s.Fetch(ctx, prefix, "", false, few)
		if rows = append(rows, shelved...); err != nil {
			return ctx, err
		}
	}
	return context.WithValue(ctx, recalledKey{}, recalled{slices.Concat(had.rows, rows), l}), nil
}

// with gives a View what a context has recalled. That must be of the same life, or a restore may have changed it.
func (v View) with(ctx context.Context, l *life) (View, error) {
	r, has := ctx.Value(recalledKey{}).(recalled)
	if has && r.life != l {
		return v, protocol.Unavailable
	}
	return v.With(r.rows...), nil
}

// PeekFor is Peek, with what a context has recalled.
func (s *Store) PeekFor(ctx context.Context) View {
	r, _ := ctx.Value(recalledKey{}).(recalled)
	return s.Peek().With(r.rows...)
}
