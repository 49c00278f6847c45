package closings

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"time"

	"example.com/relay/internal/notary/closings/closing"
	"example.com/relay/protocol"
)

// This file finds which closings a member lacks. It goes by the files alone, since any mark could outlive them. So it lists
// the shelf at each start and every few minutes, and reads a share of it. Only the operator can say that some were moved on purpose.

const (
	// surveyEvery is the time between surveys of a committee, unless the horizon is short.
	surveyEvery = 5 * time.Minute
	// scrubBytes are read by a survey of every committee, which is about twice what the busiest adds meanwhile.
	scrubBytes = 32 << 20
	// sealTime is how long a member has to seal the latest closing itself. It then has as long again to copy it.
	sealTime = 5 * time.Second
)

// A Committee is what there is to hold of one.
type Committee struct {
	ID     protocol.CommitteeID
	Others []string
	// Its log has closed the deadlines up to Closed, and a quorum has had the closings up to Sealed.
	Closed, Sealed protocol.Instant
	// Sealing says that the member takes part in sealing them.
	Sealing bool
	// Logless says that the member has no log to tell it how far they go. It takes all that the others have.
	Logless bool
}

type track struct {
	Committee
	gaps     []*gap           // In order. They mean nothing until it has been surveyed.
	latest   protocol.Instant // The end of the last closing that is known to have been on the shelf.
	surveyed bool
	unread   error            // Why the last survey is not to be trusted.
	next     protocol.Instant // When the next is due.
	arrived  []closing.Span   // Since the last began.

	// The closings after owed are the latest, and are not missed until grace.
	owed, grace protocol.Instant

	scrub
}

// A scrub says which files a survey reads.
type scrub struct {
	damaged []closing.Span
	doubted protocol.Instant // A deadline that could not be proved.
	reached protocol.Instant // The rest take turns, from here.
}

func (k *Keeper) track(id protocol.CommitteeID) *track {
	for _, t := range k.tracks {
		if t.ID == id {
			return t
		}
	}
	return nil
}

// Follow takes the latest news of a committee.
func (k *Keeper) Follow(c Committee) {
	t := k.track(c.ID)
	if t == nil {
		t = new(track)
		k.tracks = append(k.tracks, t)
	}
	if c.Logless {
		c.Closed, c.Sealed = protocol.Never, protocol.Never
	}
	if c.Closed != t.Closed && c.Sealing {
		t.owed, t.grace = t.Closed, k.now.Add(2*sealTime)
	}
	if n := len(t.gaps); n > 0 && t.gaps[n-1].Until == protocol.Never && (c.Closed != t.Closed || c.Sealed != t.Sealed || c.Logless != t.Logless) {
		t.gaps[n-1].due, t.gaps[n-1].forgone = 0, min(t.gaps[n-1].forgone, t.known())
	}
	t.Committee = c
}

// known is how far closings are known to exist.
func (t *track) known() protocol.Instant {
	if t.Logless {
		return t.latest
	}
	return t.Sealed
}

// Has reports whether the member has put on its shelf the closing of a committee that ends at an instant.
func (k *Keeper) Has(id protocol.CommitteeID, until protocol.Instant) bool {
	t := k.track(id)
	return t != nil && t.latest == until
}

// Lacks says why the member may not hold every closing of a committee that is to be had, or is nil.
func (k *Keeper) Lacks(id protocol.CommitteeID) error {
	if t := k.track(id); t != nil {
		return k.lacks(t)
	}
	return nil
}

// Behind counts the committees for which Lacks has a reason, and gives one of those.
func (k *Keeper) Behind() (committees int, why error) {
	for _, t := range k.tracks {
		if err := k.lacks(t); err != nil {
			committees, why = committees+1, err
		}
	}
	return committees, why
}

func (k *Keeper) lacks(t *track) error {
	owed := t.Sealed
	if k.now < t.grace {
		owed = min(owed, t.owed)
	}
	switch {
	case owed == 0, t.surveyed && !slices.ContainsFunc(t.gaps, func(g *gap) bool { return g.awaited(owed) }):
		return nil
	case t.unread != nil:
		return fmt.Errorf("it cannot list its closings of committee %.8s: %w", t.ID, t.unread)
	}
	return fmt.Errorf("it has yet to copy some closings of committee %.8s from the other members", t.ID)
}

func (k *Keeper) survey(t *track) {
	id, moved, s, budget := t.ID, k.moved, t.scrub, scrubBytes/len(k.tracks)
	k.busy, t.arrived, t.next = true, nil, k.now.Add(min(k.horizon/4, surveyEvery))
	k.do(func(shelf closing.Shelf) Done {
		spans, err := shelf.Local().Spans(id, moved)
		stored, unread := shelf.Stored(id) // After that, since a closing is noted there before it is deleted here.
		spans, err = closing.Merge(append(s.sound(shelf.Local(), id, spans, budget, stored), stored...)), cmp.Or(err, unread)
		gaps := closing.Gaps(spans, moved)
		return func() {
			k.busy, t.surveyed, t.unread, t.scrub, t.latest = false, true, err, s, 0
			if err != nil {
				t.next = min(t.next, k.now.Add(lapGap))
			}
			if len(spans) > 0 {
				t.latest = spans[len(spans)-1].Until
			}
			t.found(gaps)
			for _, span := range t.arrived {
				t.fill(span)
			}
			k.review()
		}
	})
}

// sound returns all but those of some closings that it finds damaged. It is for jobs.
func (s *scrub) sound(shelf closing.Shelf, id protocol.CommitteeID, spans []closing.Span, budget int, stored []closing.Span) []closing.Span {
	was := *s
	if *s = (scrub{}); len(spans) > 0 && was.reached >= spans[len(spans)-1].Until {
		was.reached = 0
	}
	return slices.DeleteFunc(spans, func(span closing.Span) bool {
		known, due := slices.Contains(was.damaged, span), span.Until > was.reached && budget > 0
		if !known && !due && !span.Has(was.doubted) {
			return false
		}
		size, err := shelf.Sound(id, span)
		if due {
			s.reached, budget = span.Until, budget-chunkCost-size
		}
		if err != nil && !(len(stored) > 0 && errors.Is(err, fs.ErrNotExist)) { // It may just have left for the store.
			if s.damaged = append(s.damaged, span); !known {
				slog.Warn("a closing cannot be read, so the notary will copy it from another member", "cause", err)
			}
		}
		return slices.Contains(s.damaged[max(len(s.damaged)-1, 0):], span)
	})
}

// found takes a survey's gaps. The search for one that is not new goes on.
func (t *track) found(spans []closing.Span) {
	gaps := make([]*gap, len(spans))
	for i, span := range spans {
		gaps[i] = &gap{Span: span}
		if old := t.gapAt(span.From + 1); old != nil && span.Until <= old.Until {
			gaps[i].search = old.search
		}
	}
	t.gaps = gaps
}

// fill takes a closing out of the gaps.
func (t *track) fill(span closing.Span) {
	var gaps []*gap
	for _, g := range t.gaps {
		if span.Until <= g.From || g.Until <= span.From {
			gaps = append(gaps, g)
			continue
		}
		if g.From < span.From {
			gaps = append(gaps, &gap{closing.Span{From: g.From, Until: span.From}, g.search})
		}
		if span.Until < g.Until {
			gaps = append(gaps, &gap{closing.Span{From: span.Until, Until: g.Until}, search{source: g.source, slowLaps: g.slowLaps, forgone: g.forgone}})
		}
	}
	t.gaps, t.latest = gaps, max(t.latest, span.Until)
}

func (t *track) gapAt(deadline protocol.Instant) *gap {
	for _, g := range t.gaps {
		if g.Has(deadline) {
			return g
		}
	}
	return nil
}

// doubt is for a deadline that could not be proved. It reports whether the member is yet to copy its closing.
func (k *Keeper) doubt(id protocol.CommitteeID, deadline protocol.Instant) (copying bool) {
	if t := k.track(id); t != nil && deadline > k.moved && t.gapAt(deadline) == nil {
		t.doubted, t.next = deadline, 0
	}
	return k.awaits(id, deadline)
}

// awaits reports whether the member is yet to copy the closing of a deadline.
func (k *Keeper) awaits(id protocol.CommitteeID, deadline protocol.Instant) bool {
	t := k.track(id)
	if t == nil || deadline <= k.moved {
		return false
	}
	g := t.gapAt(deadline)
	return !t.surveyed || g != nil && g.forgone < deadline && t.unread == nil
}

// review raises or ends the alarm for closings that the member cannot get.
func (k *Keeper) review() {
	var cause error
	for _, t := range k.tracks {
		for _, g := range t.gaps {
			if until := min(g.forgone, g.Until, t.known()); until > g.From {
				cause = fmt.Errorf("no member has given it those of committee %s from %d to %d", t.ID, g.From, until)
			}
		}
		if t.unread != nil {
			cause = t.unread
		}
	}
	k.note(unheld, cause)
}
