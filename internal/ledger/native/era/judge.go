package era

import (
	"cmp"
	"slices"

	"example.com/relay/protocol"
)

// Has reports whether a head is of this history.
func (h *History) Has(head protocol.Head) bool {
	if head == (protocol.Head{}) {
		return true
	}
	if head.Index > h.head.Index || !slices.ContainsFunc(h.eras, func(e Beginning) bool { return e.ID == head.Era }) {
		return false
	}
	// The reign that has the entry is the last to follow an earlier one.
	i, _ := slices.BinarySearchFunc(h.reigns, head.Index, func(r reign, index uint64) int { return cmp.Compare(r.Before.Index, index) })
	switch {
	case i == 0:
		return true // It is too old to be checked.
	case h.reigns[i-1].ID != head.Reign:
		return false
	case len(h.recent) == 0 || head.Index < h.recent[0].index:
		return true
	}
	j, found := slices.BinarySearchFunc(h.recent, head.Index, func(s sum, index uint64) int { return cmp.Compare(s.index, index) })
	return found && h.recent[j].sum == head.Sum
}

// Covers reports whether some era declares the loss of a head that the history lacks.
func (h *History) Covers(head protocol.Head) bool {
	for i, e := range h.eras {
		switch {
		case e.ID == head.Era:
			return h.coveredAfter(i, head)
		case slices.Contains(e.Abandons, head.Era) && e.Kept.Time <= head.Time:
			return true
		}
	}
	// It is of an era that the backup did not know of. One that began after the restore shows that this is a backup too.
	return h.Lineage().Lost(head.Time)
}

// coveredAfter is Covers for a head of one of our own eras. All that followed the start of a later window is lost,
// even if machines that were given up went on beyond its end.
func (h *History) coveredAfter(era int, head protocol.Head) bool {
	return slices.ContainsFunc(h.eras[era+1:], func(e Beginning) bool { return e.Kept.Time <= head.Time })
}

// Lacks reports whether a head shows a loss that has not been declared.
func (h *History) Lacks(head protocol.Head) bool { return !h.Has(head) && !h.Covers(head) }

// Before returns the latest head that is surely shared with another course of the history, which had entries at some time.
func (h *History) Before(t protocol.Instant) protocol.Head {
	end := h.head
	for _, r := range slices.Backward(h.reigns) {
		switch {
		case end.Time < t:
			return end
		case r.Began < t:
			return r.Before // The two ran side by side, or parted within this reign.
		}
		end = r.Before
	}
	return end
}

// Forgets reports whether this history goes against a loss that an era of another history declared, and that may since have been made good.
// It does if it has changes which that era gave up, or if its own windows leave out the start of that era's.
func (h *History) Forgets(others []protocol.Era) bool {
	return slices.ContainsFunc(others, func(other protocol.Era) bool {
		further := func(e Beginning) bool { return e.Kept.Era == other.Kept.Era && e.Restored() && e.Last > other.Last }
		// Two restores of one backup may date it differently, if its time was ahead.
		declares := func(e Beginning) bool {
			return e.Lost(other.Kept.Time) || e.Restored() && e.Kept.Index == other.Kept.Index && e.Kept.Sum == other.Kept.Sum && e.Kept.Sum != 0
		}
		return !h.Knows(other.ID) && (!slices.ContainsFunc(h.eras, declares) || other.Kept.Era != protocol.EraID{} && slices.ContainsFunc(h.eras, further))
	})
}

// Knows reports whether an era is of this history, or was given up by name.
func (h *History) Knows(id protocol.EraID) bool {
	return slices.ContainsFunc(h.eras, func(e Beginning) bool { return e.ID == id || slices.Contains(e.Abandons, id) })
}
