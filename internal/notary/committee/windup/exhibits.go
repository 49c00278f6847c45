package windup

import (
	"maps"
	"slices"

	"example.com/relay/internal/notary/committee/tally"
	"example.com/relay/protocol"
)

// A member that alone has filed a verdict to execute may be lying. But it counted f+1 signed yeses, and its last blocks have those.
// This file finds the ones of members that cannot testify, and shows them to all the rest at once.

const (
	// searchBytes is about how much of its blocks a member reads in a round.
	searchBytes = 1 << 20
	// entryBytes is what an entry or a block costs beyond its size.
	entryBytes = 1 << 10
)

// Blocks is what a stopped log has left in the store.
type Blocks interface {
	Kept() (first, last uint64)
	Entries(height uint64) [][]byte
}

// A search goes through the blocks from the last, again and again. Each pass is for what was asked during the one before.
type search struct {
	needs, next map[protocol.PaymentID]uint64 // Sets of members.
	asked       [protocol.MaxNotaries]int     // How many payments each member has added to the next.
	height      uint64
}

func (s *search) add(asker int, id protocol.PaymentID, members uint64) {
	if members&^s.next[id] == 0 || s.asked[asker] == perCaller {
		return
	}
	if s.next == nil {
		s.next = map[protocol.PaymentID]uint64{}
	}
	s.next[id] |= members
	s.asked[asker]++
}

// exhibit does a round's part of the search.
func (w *Winding) exhibit() {
	s := &w.search
	first, last := w.Blocks.Kept()
	if s.needs == nil || s.height < first {
		*s = search{needs: s.next, height: last}
	}
	for read := 0; s.needs != nil && s.height >= first && read < searchBytes; s.height-- {
		read += entryBytes
		for _, data := range w.Blocks.Entries(s.height) {
			for _, epoch := range w.Epochs {
				if read += entryBytes + len(data); w.show(&Exhibit{w.id, data, epoch}) {
					break
				}
			}
		}
	}
}

// show sends an exhibit if it is needed, and reports that.
func (w *Winding) show(x *Exhibit) (needed bool) {
	needs := w.search.needs
	yeses := w.read(x, func(id protocol.PaymentID) bool { return needs[id] != 0 })
	for id, members := range yeses {
		needed = needed || needs[id]&members != 0
		needs[id] &^= members
	}
	for member, name := range w.Names {
		if needed && member != w.Place {
			w.Out.Send(name, x)
		}
	}
	w.admit(yeses)
	return needed
}

// Examine takes another member's exhibit.
func (w *Winding) Examine(steady protocol.Instant, from int, x *Exhibit) {
	if w.exhibits.Allow(steady, w.Names[from], entryBytes+len(x.Entry)) {
		w.admit(w.read(x, func(id protocol.PaymentID) bool { return w.open[id] != nil && w.open[id].ruling == nil }))
	}
}

func (w *Winding) read(x *Exhibit, wanted func(protocol.PaymentID) bool) map[protocol.PaymentID]uint64 {
	var e tally.Entry
	if !tally.Decode(x.Entry, &e) {
		return nil
	}
	return e.Yeses(w.Committee, x.Epoch, wanted)
}

func (w *Winding) admit(yeses map[protocol.PaymentID]uint64) {
	for _, id := range slices.SortedFunc(maps.Keys(yeses), protocol.PaymentID.Compare) {
		if m := w.open[id]; m != nil && m.ruling == nil {
			if m.shown |= yeses[id]; m.begun > 0 {
				w.deliberate(m)
			}
		}
	}
}
