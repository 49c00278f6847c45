package archive

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"example.com/relay/internal/notary/closings/closing"
	"example.com/relay/internal/notary/store"
	"example.com/relay/protocol"
)

// This file reads the pages that a closing takes the place of, and then drops them.
// Its methods that only read use nothing but the store, so jobs may call them.

// Edge returns the last instant, up to t, with which a span of the index ends, or zero. Closings end only at those.
func Edge(t protocol.Instant) protocol.Instant {
	const within = 1<<spanBits - 1
	return max((max(t, 0)-within)|within, 0)
}

// Resting returns the same archive, for a job that is to call rest before each page that Executed reads, with the part of them that it has read.
func (a Archive) Resting(rest func(part float64)) Archive { return Archive{a.index, rest} }

// walk visits the rows of the index for the deadlines between two edges, in order for each of its two tables.
func (a Archive) walk(span closing.Span, visit func(deadline protocol.Instant, page uint64, payments int) (more bool)) {
	for _, table := range []store.Table{store.Runs, store.Index} {
		prefix := len(table.Key(a.id))
		a.disk.Walk(table.Key(a.id, uint64(span.From)+1), table.Key(a.id, uint64(span.Until)+1), func(key, row []byte) bool {
			deadline := protocol.Instant(binary.BigEndian.Uint64(key[prefix:]))
			if table == store.Runs {
				r := load[run](row)
				return visit(deadline, r.Page, len(r.Payments))
			}
			page, _ := binary.Uvarint(row)
			return visit(deadline, page, 1)
		})
	}
}

// Cut returns the edge at which a span would have about so many verdicts at most, or zero if it has none.
func (a Archive) Cut(span closing.Span, most int) protocol.Instant {
	verdicts, cut := 0, span.Until
	a.walk(span, func(deadline protocol.Instant, _ uint64, payments int) bool {
		if verdicts += payments; verdicts > most && deadline <= cut {
			verdicts, cut = 1, deadline|(1<<spanBits-1)
			return false
		}
		return deadline <= cut
	})
	if verdicts == 0 {
		return 0
	}
	return cut
}

// A MissingPage is the number of one that cannot be read.
type MissingPage uint64

func (m MissingPage) Error() string { return fmt.Sprintf("page %d cannot be read", uint64(m)) }

// Executed gives the payments of a span that the first pages execute. It holds up to twice so many, and reads all their pages for each part.
func (a Archive) Executed(span closing.Span, floor, pages uint64, most int) closing.Source {
	return func(above protocol.Rank) (part []closing.Executed, more bool, err error) {
		wanted := func(r protocol.Rank) bool {
			return span.Has(r.Deadline) && r.Compare(above) > 0 && (!more || r.Compare(part[most-1].Rank) < 0)
		}
		numbers, verdicts := a.pagesOf(span, floor, pages)
		part = make([]closing.Executed, 0, min(verdicts, 2*most))
		err = a.eachExecuted(span, numbers, wanted, func(e closing.Executed) {
			if part = append(part, e); len(part) == 2*most {
				sortByRank(part)
				part, more = slices.Delete(part, most, len(part)), true
			}
		})
		sortByRank(part)
		return part, more, err
	}
}

// sortByRank sorts small keys, and then moves each payment once. Those are five times as large, and far more than a cache holds.
func sortByRank(part []closing.Executed) {
	type key struct {
		deadline protocol.Instant
		prefix   uint32
		from     int32
	}
	keys := make([]key, len(part))
	for i := range part {
		keys[i] = key{part[i].Deadline, binary.BigEndian.Uint32(part[i].Payment[:]), int32(i)}
	}
	slices.SortFunc(keys, func(a, b key) int {
		if a.deadline != b.deadline {
			return cmp.Compare(a.deadline, b.deadline)
		} else if a.prefix != b.prefix {
			return cmp.Compare(a.prefix, b.prefix)
		}
		return part[a.from].Compare(part[b.from].Rank)
	})
	for start := range int32(len(part)) { // Each cycle of the permutation in turn.
		first, at := part[start], start
		for keys[at].from != start {
			from := keys[at].from
			part[at], keys[at].from, at = part[from], at, from
		}
		part[at], keys[at].from = first, at
	}
}

// pagesOf returns, in order, those of the first pages that have verdicts in a span, and how many those are.
func (a Archive) pagesOf(span closing.Span, floor, pages uint64) (_ []uint64, verdicts int) {
	numbers := map[uint64]bool{}
	a.walk(span, func(_ protocol.Instant, page uint64, payments int) bool {
		if floor < page && page <= pages {
			numbers[page], verdicts = true, verdicts+payments
		}
		return true
	})
	return slices.Sorted(maps.Keys(numbers)), verdicts
}

func (a Archive) eachExecuted(span closing.Span, numbers []uint64, wanted func(protocol.Rank) bool, add func(closing.Executed)) error {
	for i, number := range numbers {
		a.rest(float64(i) / float64(len(numbers)))
		p := load[Page](a.Row(number))
		if p == nil {
			return MissingPage(number)
		}
		for _, l := range p.Lines {
			if rank := (protocol.Rank{Deadline: l.Deadline, Payment: l.Verdict.Payment}); l.Verdict.Execute && wanted(rank) {
				add(closing.Executed{Rank: rank, Acceptance: *l.Acceptance})
			}
		}
		for _, part := range p.Batches {
			for line := range part.Lines.Each() {
				if b := &part.Batch; b.Answers[line].Accept && span.Has(b.Answers[line].Deadline) {
					b.Open(a.id)
					if rank := (protocol.Rank{Deadline: b.Answers[line].Deadline, Payment: b.Verdicts()[line].Payment}); wanted(rank) {
						add(closing.Executed{Rank: rank, Acceptance: protocol.Proof{Path: b.Tree().Path(line), Signature: b.Signature}})
					}
				}
			}
		}
	}
	return nil
}

// Floor raises one past each page, before some last, that has no deadline after an instant.
func (a Archive) Floor(floor, last uint64, closed protocol.Instant) (_, missing uint64) {
	for ; floor+1 < last; floor++ {
		p := load[Page](a.Row(floor + 1))
		if p == nil {
			return floor, floor + 1
		}
		if slices.ContainsFunc(p.Deadlines(), func(deadline protocol.Instant) bool { return deadline > closed }) {
			break
		}
	}
	return floor, 0
}

// SetFloor has Find pass over the pages up to one. Those that are still here may be of a branch that has lost.
func (a Archive) SetFloor(floor uint64) { a.floor = floor }

// Drop deletes the pages up to a floor, and the index up to an edge.
func (a Archive) Drop(floor uint64, sealed protocol.Instant) {
	for _, table := range []store.Table{store.Runs, store.Index} {
		a.disk.Drop(table.Key(a.id), table.Key(a.id, uint64(sealed)+1))
	}
	for _, table := range []store.Table{store.Pages, store.Mended, store.Seals} {
		a.disk.Drop(table.Key(a.id), table.Key(a.id, floor+1))
	}
}
