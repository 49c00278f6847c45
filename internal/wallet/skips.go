package wallet

import (
	"slices"

	"example.com/relay/protocol"
)

func (w *Wallet) learnSkips(m *protocol.Changes) {
	if m.Stream == w.stream && len(m.Skips) == 0 {
		return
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
	if !slices.Equal(seen, w.skipsSeen) {
		w.out.Notify(seen)
	}
	w.skipsSeen = seen
}
