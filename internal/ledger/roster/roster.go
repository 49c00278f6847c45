// Package roster says which of a ledger's replicas count. A leader demotes one that
// has fallen silent, by a record in the log, and promotes it when it answers again.
//
// Raft's quorum is always a majority of all the voters, demoted or not. A demotion only takes
// some majorities out of use, so that a starting replica has one peer fewer to hear from.
// lab/models/roster.pml checks the rules, and shows that each is needed.
package roster

import (
	"slices"

	"example.com/relay/internal/ledger/raftlog"
	"example.com/relay/protocol/wire"
)

// A Role is a member's part in raft. This release makes only voters, and stops at a roster with any other.
type Role uint8

const (
	Voter    Role = iota
	Learner       // It follows the log, as a spare or a newcomer does.
	Incoming      // It votes only in the new half of a joint configuration,
	Outgoing      // or only in the old.
)

// A Member is one replica.
type Member struct {
	ID      uint64 // Raft's. It is never given to another.
	Name    string
	Role    Role
	Demoted bool
}

func (m *Member) Code(c *wire.Coder) {
	c.Fields(&m.ID, &m.Name)
	wire.Enum(c, &m.Role, Outgoing)
	c.Fields(&m.Demoted)
}

// A Roster is the whole membership. With no members it is the one that a ledger begins with, in which nobody is demoted.
type Roster struct{ Members []Member }

func (r *Roster) Code(c *wire.Coder) { c.Fields(wire.List(&r.Members)) }

// version is the first byte of a record in the log. The book's entries have lower ones.
const version = 128

func init() { wire.Stored[entry]("ledger log entry that changes the roster", version) }

type entry struct{ Roster Roster }

func (e *entry) Code(c *wire.Coder) { c.Fields(&e.Roster) }

// Entry returns the data of a log entry that makes r the roster.
func (r Roster) Entry() []byte { return wire.Encode(&entry{r}) }

// IsEntry reports whether a log entry is a roster, and so nothing to the book.
func IsEntry(data []byte) bool { return len(data) > 0 && data[0] == version }

// Decode reads such an entry.
func Decode(data []byte) (Roster, error) {
	var e entry
	err := wire.Decode(data, &e)
	return e.Roster, err
}

// Of returns the roster of some voters, whose IDs are their places from 1.
func Of(names []string, demoted func(id uint64) bool) (r Roster) {
	for i, name := range names {
		id := uint64(i + 1)
		r.Members = append(r.Members, Member{ID: id, Name: name, Demoted: demoted(id)})
	}
	return r
}

// IsOf reports whether a roster has just these voters.
func (r Roster) IsOf(names []string) bool {
	return slices.Equal(r.Members, Of(names, r.demotes).Members)
}

func (r Roster) demotes(id uint64) bool {
	return slices.ContainsFunc(r.Members, func(m Member) bool { return m.ID == id && m.Demoted })
}

// A Record is a roster with its place in the log.
type Record struct {
	At     raftlog.Position
	Roster Roster
}

func (r *Record) Code(c *wire.Coder) { c.Fields(&r.At, &r.Roster) }

// A View is what one or more replicas know of the roster.
type View struct {
	Settled Record   // The last that is known to be committed.
	Pending []Record // Those after it. One log has at most one, since a leader proposes none until the last is committed.
}

func (v *View) Code(c *wire.Coder) { c.Fields(&v.Settled, wire.List(&v.Pending)) }

// Counts reports whether a replica's votes and acknowledgements count, and whether it may stand.
// A demotion is obeyed once it is appended, and a promotion only once it is committed.
func (v *View) Counts(id uint64) bool {
	return !v.Settled.Roster.demotes(id) && !slices.ContainsFunc(v.Pending, func(r Record) bool { return r.Roster.demotes(id) })
}

// Skips reports whether a survey can do without a replica. That is the other way round:
// from when its demotion is committed, and only until a promotion is appended.
func (v *View) Skips(id uint64) bool {
	return v.Settled.Roster.demotes(id) && !slices.ContainsFunc(v.Pending, func(r Record) bool { return !r.Roster.demotes(id) })
}

// Settle takes note that a record is committed.
func (v *View) Settle(r Record) {
	if r.At.Index > v.Settled.At.Index {
		v.Settled = r
	}
	v.keep(func(r Record) bool { return r.At.Index > v.Settled.At.Index })
}

// Committed takes note that the log is committed up to an index.
func (v *View) Committed(index uint64) {
	if len(v.Pending) > 0 && v.Pending[0].At.Index <= index {
		v.Settle(v.Pending[0])
	}
}

// Truncate takes note that the log has lost its entries after an index.
func (v *View) Truncate(after uint64) { v.keep(func(r Record) bool { return r.At.Index <= after }) }

// Append takes note of a record at the end of the log, which shows that the one before it is committed.
func (v *View) Append(r Record) {
	if r.At.Index > v.Settled.At.Index {
		v.Committed(r.At.Index - 1)
		v.Pending = []Record{r}
	}
}

// Merge returns what two views know between them.
func (v View) Merge(other View) View {
	v.Pending = slices.Concat(v.Pending, other.Pending)
	v.Settle(other.Settled)
	return v
}

// keep leaves the old slice as it was, since a message may have it.
func (v *View) keep(wanted func(Record) bool) {
	if unwanted := func(r Record) bool { return !wanted(r) }; slices.ContainsFunc(v.Pending, unwanted) {
		v.Pending = slices.DeleteFunc(slices.Clone(v.Pending), unwanted)
	}
}
