package roster

import (
	"example.com/relay/internal/ledger/replication/raftlog"
	"example.com/relay/protocol/wire"
)

// A roster with no proviso is stored as it was before there were any, so that an earlier program can read it.

type (
	bare Roster
	// A BareRecord is a Record whose roster has no proviso.
	BareRecord struct {
		At      raftlog.Position
		Roster  bare
		Guessed bool
	}

	bareEntry struct{ Roster bare }
)

// bareVersion is the first byte of such a record in the log. The book's entries have lower ones.
const bareVersion = 128

func init() { wire.Stored[bareEntry]("ledger log entry that changes the roster", bareVersion) }

func (r *bare) Code(c *wire.Coder) {
	c.Fields(wire.List(&r.Members), &r.Serial, &r.Revision, &r.Descent)
}

func (r *BareRecord) Code(c *wire.Coder) { c.Fields(&r.At, &r.Roster, &r.Guessed) }
func (e *bareEntry) Code(c *wire.Coder)  { c.Fields(&e.Roster) }

// Bare returns a record that has no proviso as it is stored, and Whole undoes that.
func (r Record) Bare() BareRecord  { return BareRecord{r.At, bare(r.Roster), r.Guessed} }
func (r BareRecord) Whole() Record { return Record{r.At, Roster(r.Roster), r.Guessed} }
