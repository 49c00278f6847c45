// Package era names a ledger's history, so that a ledger which has gone back can be told from one which has not.
// It is a part of the book: the same entries, in the same order, give the same eras and heads on every replica.
package era

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const (
	// maxReigns bounds the table of leaders' terms that had entries. A head from before them all cannot be checked, and passes.
	maxReigns = 1 << 14
	// recentSums is over two minutes of entries at a leader's greatest pace. Up to twice as many are kept.
	recentSums = 1 << 15
)

// A Beginning is what the log says of an era.
type Beginning struct {
	protocol.Era
	// Abandons names eras, other than its ancestors, that it gives up whatever the times of their heads.
	Abandons []protocol.EraID
}

func (b *Beginning) Code(c *wire.Coder) { c.Fields(&b.Era, wire.List(&b.Abandons)) }

// A Halt is the proof that a ledger has lost what it confirmed. It stops the ledger until its next era.
type Halt struct {
	By    string // The member that showed it.
	Proof protocol.SignedHead
}

func (h *Halt) Code(c *wire.Coder) { c.Fields(&h.By, &h.Proof) }

// A reign is the entries that one leader made in one term. Terms will not do as their names, since old disks use those again.
type reign struct {
	ID     uint64
	Before protocol.Head    // The head that its first entry followed.
	Began  protocol.Instant // The time of that entry.
}

func (r *reign) Code(c *wire.Coder) { c.Fields(&r.ID, &r.Before, &r.Began) }

type sum struct{ index, sum uint64 }

// A History is a ledger's eras, and enough about its log to check any head. Its zero value is that of a ledger which has had no era.
type History struct {
	eras   []Beginning
	head   protocol.Head
	halt   *Halt
	reigns []reign

	backups backups

	// recent tells apart two courses of one reign, as when a leader's machine is put back together with its memory.
	// It is not saved, and only a leader reads it.
	recent []sum

	savedReigns int      // How many of the reigns the last checkpoint has.
	dropped     []uint64 // The keys of those that it has, and that are no longer kept.
}

// Begun reports whether the ledger has had an era.
func (h *History) Begun() bool { return len(h.eras) > 0 }

// Head is the latest.
func (h *History) Head() protocol.Head { return h.head }

// Halted returns what has stopped the ledger, or nil.
func (h *History) Halted() *Halt { return h.halt }

// Lineage returns a copy of the eras.
func (h *History) Lineage() protocol.Lineage {
	lineage := make(protocol.Lineage, len(h.eras))
	for i, e := range h.eras {
		lineage[i] = e.Era
	}
	return lineage
}

// Begin takes the start of an era. Note must follow, for its entry.
func (h *History) Begin(b Beginning) { h.eras, h.halt = append(h.eras, b), nil }

// Lift moves up the start of the present era's cursors.
func (h *History) Lift(cursor uint64) { h.eras[len(h.eras)-1].Cursor = cursor }

// Stop takes a Halt. The first stands.
func (h *History) Stop(halt *Halt) { h.halt = cmp.Or(h.halt, halt) }

// Note moves the head to an entry that has been applied, and has left the book with some cursor and time.
func (h *History) Note(index, reignID uint64, entry []byte, cursor uint64, now protocol.Instant) {
	if !h.Begun() {
		return
	}
	seed := h.head.Sum
	if reignID != h.head.Reign {
		h.reigns, seed = append(h.reigns, reign{reignID, h.head, now}), 0
	}
	if len(h.reigns) > maxReigns {
		h.dropped = append(h.dropped, h.reigns[0].Before.Index)
		h.reigns, h.savedReigns = h.reigns[1:], max(h.savedReigns-1, 0)
	}
	// Replicas do not lie, so the hash need not stand up to an attacker.
	var pair [16]byte
	binary.LittleEndian.PutUint64(pair[:], seed)
	binary.LittleEndian.PutUint64(pair[8:], xxhash.Sum64(entry))
	h.head = protocol.Head{Era: h.eras[len(h.eras)-1].ID, Index: index, Reign: reignID, Sum: xxhash.Sum64(pair[:]), Cursor: cursor, Time: now}
	if len(h.recent) == 2*recentSums {
		h.recent = slices.Delete(h.recent, 0, recentSums)
	}
	h.recent = append(h.recent, sum{index, h.head.Sum})
}
