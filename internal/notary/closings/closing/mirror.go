package closing

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"example.com/relay/protocol"
)

// A Mirror keeps the archive of one shelf up to date with another shelf. It deletes nothing.
type Mirror struct {
	From, To Shelf
	// Reread is how many bytes of earlier copies a pass checks, those first that have gone longest unread. Zero is all.
	Reread int

	passes  int
	checked map[filed]int // The pass that last found each copy sound.
}

// filed names one closing.
type filed struct {
	id protocol.CommitteeID
	Span
}

// Mirrored counts closings.
type Mirrored struct {
	Copied int // They were missing.
	Mended int // Their copies were damaged, and have been made again.
	Unread int // No pass has checked their copies yet.
}

// Pass copies the closings that are missing or damaged. One that cannot be had does not hold up the rest.
func (m *Mirror) Pass() (r Mirrored, failures error) {
	if m.passes++; m.checked == nil {
		m.checked = map[filed]int{}
	}
	had, err := m.To.all()
	if err != nil {
		return r, err
	}
	wanted, failures := m.From.all()
	for _, f := range wanted {
		if _, has := slices.BinarySearchFunc(had, f, filed.compare); has {
			continue
		} else if err := m.copy(f); err != nil {
			failures = cmp.Or(failures, err)
		} else {
			r.Copied++
		}
	}
	slices.SortStableFunc(had, func(a, b filed) int { return cmp.Compare(m.checked[a], m.checked[b]) })
	read := 0
	for _, f := range had {
		if m.Reread > 0 && read >= m.Reread {
			if m.checked[f] == 0 {
				r.Unread++
			}
			continue
		}
		delete(m.checked, f)
		if size, flaw := m.To.Sound(f.id, f.Span); flaw == nil {
			m.checked[f], read = m.passes, read+size
		} else if err := m.copy(f); err != nil {
			failures = cmp.Or(failures, errors.Join(flaw, err))
		} else {
			r.Mended++
		}
	}
	return r, failures
}

func (m *Mirror) copy(f filed) error {
	err := m.From.Use(f.id, f.Span, func(file io.ReaderAt, size int64) error {
		if err := Check(file, size, f.id, f.Span); err != nil {
			return err
		}
		return m.To.write(m.To.path(m.To.Archive, f.id, f.Span), contents(file, size))
	})
	if err == nil {
		m.checked[f] = m.passes
	}
	return err
}

func (f filed) compare(g filed) int {
	return cmp.Or(f.id.Compare(g.id), cmp.Compare(f.From, g.From), cmp.Compare(f.Until, g.Until))
}

// all lists the closings on the shelf, in order. With an error there may be more.
func (s Shelf) all() (all []filed, failure error) {
	ids, failure := s.Committees()
	for _, id := range ids {
		spans, err := s.Spans(id, 0)
		failure = cmp.Or(failure, err)
		for _, span := range spans {
			all = append(all, filed{id, span})
		}
	}
	slices.SortFunc(all, filed.compare)
	return all, failure
}

// Unbroken names the first closings after an instant that a later one on the shelf shows to be missing, or is nil.
func (s Shelf) Unbroken(after protocol.Instant) error {
	ids, err := s.Committees()
	for _, id := range ids {
		spans, failure := s.Spans(id, after)
		if gaps := Gaps(spans, after); failure == nil && len(gaps) > 0 && gaps[0].Until != protocol.Never {
			failure = fmt.Errorf("committee %s: the closings from %d to %d are missing", id, gaps[0].From, gaps[0].Until)
		}
		err = cmp.Or(err, failure)
	}
	return err
}
