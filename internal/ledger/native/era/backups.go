package era

import (
	"slices"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

func init() {
	wire.Register[Backup](233)
	wire.Stored[backups]("ledger's restored backups", 1)
}

// A Backup is a restore's own command, in its era's first entry. It says what only the restore could see. Before roster.ByProof there was none.
type Backup struct {
	Era protocol.EraID
	// Committed is the cursor up to which the backup was surely committed. The era's Kept is lower, if its window was widened.
	Committed uint64
	// Earlier says that it was from before roster.ByProof, so that an earlier release may have made what is lost. The operator's waiver clears it, as does proof that no bank's core is concerned.
	Earlier bool
}

func (b *Backup) Code(c *wire.Coder) { c.Fields(&b.Era, &b.Committed, &b.Earlier) }

type backups []Backup

func (b *backups) Code(c *wire.Coder) { c.Fields(wire.List((*[]Backup)(b))) }

// Describe takes a Backup.
func (h *History) Describe(b Backup) { h.backups = append(h.backups, b) }

// Committed has that of each era's Backup.
func (h *History) Committed() map[protocol.EraID]uint64 {
	committed := map[protocol.EraID]uint64{}
	for _, b := range h.backups {
		committed[b.Era] = b.Committed
	}
	return committed
}

// LostEarlier reports whether the Backup of any era that began after a time is still Earlier.
func (h *History) LostEarlier(after protocol.Instant) bool {
	for _, b := range h.backups {
		if b.Earlier && !slices.ContainsFunc(h.eras, func(e Beginning) bool { return e.ID == b.Era && e.Began < after }) {
			return true
		}
	}
	return false
}

// WaiveEarlier clears that.
func (h *History) WaiveEarlier() {
	for i := range h.backups {
		h.backups[i].Earlier = false
	}
}

// Prolong moves the end of the present era's lost window.
func (h *History) Prolong(began protocol.Instant) { h.eras[len(h.eras)-1].Began = began }
