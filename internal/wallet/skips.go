package wallet

import (
	"slices"

	"example.com/relay/protocol"
)

// SkipNews is notified when the ledger tells of a skip, ahead of every change that follows it.
type SkipNews struct {
	Skips    []protocol.Skip // All of them.
	Furthest uint64          // What Wallet.Furthest was until then.
}

// Skips returns those that the ledger has told of, in order. They must not be changed.
func (w *Wallet) Skips() []protocol.Skip { return w.skips }

func (w *Wallet) learnSkips(m *protocol.Changes) {
	if m.Stream == w.stream && len(m.Skips) == 0 {
		return
	}
	if w.notifyLandmarks && len(m.Skips) > 0 && !slices.Equal(m.Skips, w.skips) {
		w.out.Notify(SkipNews{m.Skips, w.furthest})
	}
	if m.Stream != w.stream {
		w.seenBefore = max(w.seenBefore, w.furthest)
	}
	w.stream, w.skips = m.Stream, m.Skips
	if len(m.Skips) > 0 {
		w.noteSkips(m.Skips)
	}
}

// maxSkipsSeen bounds the questions that an order can bring after a skip.
const maxSkipsSeen = 8

// SkipsSeen is notified when it changes. It has where the ledger's latest skips went to.
// A restore may have lost some of those, and the payments that were made after them.
type SkipsSeen []uint64

// RememberSkips takes the skips and the furthest cursor that an earlier process was notified of. It must be called before the first step.
func (w *Wallet) RememberSkips(seen SkipsSeen, furthest uint64) {
	w.skipsSeen, w.seenBefore = seen, furthest
}

// noticeLoss looks at a stream as it becomes live. A ledger that is short of a cursor that we saw earlier has gone back with no skip.
// That cursor is noted like a skip that it has lost, so that the sender gives no repeat the nonce of the latest that it has.
func (w *Wallet) noticeLoss(m *protocol.Changes) {
	if n := len(w.skips); n > 0 && max(m.Cursor, m.Older, w.skips[n-1].To) < w.seenBefore {
		w.noteSkips(append([]protocol.Skip{{To: w.seenBefore}}, w.skips...))
	}
	w.seenBefore = 0
}

func (w *Wallet) noteSkips(skips []protocol.Skip) {
	latest, seen := skips[len(skips)-1].To, slices.Clone(w.skipsSeen)
	for _, skip := range skips {
		seen = append(seen, skip.To)
	}
	slices.Sort(seen)
	seen = slices.DeleteFunc(slices.Compact(seen), func(to uint64) bool { return to == latest })
	earlier := seen[max(len(seen)-maxSkipsSeen+1, 0):]
	w.sender.Skipped(latest, earlier)
	seen = append(slices.Clip(earlier), latest)
	if w.notifyLandmarks && !slices.Equal(seen, w.skipsSeen) {
		w.out.Notify(seen)
	}
	w.skipsSeen = seen
}

// Lost reports whether a cursor lies within a skip, as none of the ledger's present history does.
func Lost(skips []protocol.Skip, cursor uint64) bool { return within(skips, cursor) >= 0 }

func within(skips []protocol.Skip, cursor uint64) int {
	return slices.IndexFunc(skips, func(s protocol.Skip) bool { return s.From < cursor && cursor < s.To })
}

// InTail returns the index of the next skip after a cursor, if the cursor is late enough to be in its tail. Otherwise it returns -1.
func InTail(skips []protocol.Skip, cursor uint64) int {
	i := slices.IndexFunc(skips, func(s protocol.Skip) bool { return cursor < s.To })
	if i < 0 || cursor <= skips[i].Tail || cursor > skips[i].From {
		return -1
	}
	return i
}

// RetellFrom returns a cursor within the last of the skips, for which Retell goes back to a given one in its tail.
func RetellFrom(skips []protocol.Skip, start uint64) uint64 {
	skip := skips[len(skips)-1]
	if cursor := (Retelling{skips}).Cursor(start); start > skip.Tail && skip.From < cursor && cursor < skip.To {
		return cursor
	}
	return skip.From + 1 // This goes back to the start of the tail, however short the skip is.
}

// A Retelling is for a client whose cursor the ledger has skipped. That cursor is of a lost history, so the client
// may have missed changes from before the skip. It resumes by the highest cursor that it has seen, and their own are
// lower. So they are told under the cursors at the end of the skip, one for each, from which it can resume in turn.
//
// The zero value changes no cursor.
type Retelling struct {
	skips []protocol.Skip // Ending with that one.
}

// lostShare bounds the changes that can have been lost before a skip, as a share of its length.
// That grows by one each microsecond, so this allows for 62,500 changes a second.
const lostShare = 16

// Retell returns where a client with a cursor must go on from. That is the cursor itself, unless it is Lost.
func Retell(skips []protocol.Skip, cursor uint64) (uint64, Retelling) {
	i := within(skips, cursor)
	if i < 0 {
		return cursor, Retelling{}
	}
	skip := skips[i]
	after, back := skip.From, skip.To-1-cursor // This is the reverse of Cursor.
	for _, earlier := range slices.Backward(skips[:i]) {
		if back < after-earlier.To {
			break
		}
		after, back = earlier.From, back-(after-earlier.To)
	}
	after -= min(back, after)
	// A history that simply went on from here can have parted from ours only in the tail. Of one that had skips of its own, nothing says where.
	if cursor-skip.From <= (skip.To-skip.From)/lostShare {
		after = max(after, skip.Tail)
	}
	return after, Retelling{skips[:i+1]}
}

// Cursor returns the one under which to tell a change, given its true one.
func (r Retelling) Cursor(of uint64) uint64 {
	last := len(r.skips) - 1
	if last < 0 || of > r.skips[last].From {
		return of
	}
	back := r.skips[last].From - of
	for _, earlier := range r.skips[:last] {
		if of <= earlier.From {
			back -= earlier.To - earlier.From
		}
	}
	return r.skips[last].To - 1 - back
}
