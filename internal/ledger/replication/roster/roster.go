// Package roster says which replicas are a ledger's members, and which of those count. A leader changes
// either by a record in the log. While a record is pending, both it and the one before it bind.
//
// Raft's quorum is a majority of all the members, demoted or not. A demotion only takes
// some majorities out of use, so that a starting replica has one peer fewer to hear from.
// lab/models/roster.pml checks the rules, and shows that each is needed.
package roster

import (
	"hash/crc32"
	"slices"

	"example.com/relay/internal/ledger/replication/raftlog"
	"example.com/relay/protocol/wire"
)

// ID is raft's number for a replica. It follows from the name, so a newcomer knows its own before any record does.
func ID(name string) uint64 { return uint64(crc32.ChecksumIEEE([]byte(name))) + 1 }

// A Member is a replica that has a vote.
type Member struct {
	ID      uint64
	Name    string
	Demoted bool // It fell silent, so its vote is not counted.
}

func (m *Member) Code(c *wire.Coder) { c.Fields(&m.ID, &m.Name, &m.Demoted) }

// A Roster is the whole membership. Any other replica in the directory only follows the log.
type Roster struct {
	Members  []Member // In order of name.
	Serial   uint64   // Of the directory's entry by which they were chosen.
	Revision uint64   // Of the format that the replicas may write. See Reads.
	Descent  Descent
	Proviso  *Proviso // Nil if its demotions cannot be recalled.
}

func (r *Roster) Code(c *wire.Coder) {
	c.Fields(wire.List(&r.Members), &r.Serial, &r.Revision, &r.Descent, wire.Optional(&r.Proviso))
}

// A Proviso says that a roster's demotions hold only until a quorum of some notaries have recalled them. It is never written to.
type Proviso struct {
	Ticket     uint64 // Chosen at random.
	Registrars []string
	Quorum     int
}

func (p *Proviso) Code(c *wire.Coder) { c.Fields(&p.Ticket, &p.Registrars, &p.Quorum) }

// version is the first byte of a record in the log.
const version = bareVersion + 1

func init() { wire.Stored[entry]("ledger log entry that changes the roster, with a proviso", version) }

type entry struct{ Roster Roster }

func (e *entry) Code(c *wire.Coder) { c.Fields(&e.Roster) }

// Entry returns the data of a log entry that makes r the roster.
func (r Roster) Entry() []byte {
	if r.Proviso == nil {
		return wire.Encode(&bareEntry{bare(r)})
	}
	return wire.Encode(&entry{r})
}

// IsEntry reports whether a log entry is a roster, and so nothing to the book.
func IsEntry(data []byte) bool {
	return len(data) > 0 && (data[0] == version || data[0] == bareVersion)
}

// Decode reads such an entry.
func Decode(data []byte) (Roster, error) {
	if e := new(bareEntry); wire.Decode(data, e) == nil {
		return Roster(e.Roster), Roster(e.Roster).Readable()
	}
	var e entry
	if err := wire.Decode(data, &e); err != nil {
		return e.Roster, err
	}
	return e.Roster, e.Roster.Readable()
}

// Demote returns the roster with a member demoted, or promoted.
func (r Roster) Demote(id uint64, demoted bool) Roster {
	r.Members = slices.Clone(r.Members)
	r.member(id).Demoted = demoted
	return r
}

func (r Roster) member(id uint64) *Member {
	for i := range r.Members {
		if r.Members[i].ID == id {
			return &r.Members[i]
		}
	}
	return nil
}

// Has reports whether a replica is a member.
func (r Roster) Has(id uint64) bool { return r.member(id) != nil }

func (r Roster) demotes(id uint64) bool { return r.Has(id) && r.member(id).Demoted }

// IDs are those of the members.
func (r Roster) IDs() (ids []uint64) {
	for _, m := range r.Members {
		ids = append(ids, m.ID)
	}
	return ids
}

func (r Roster) majority(meets func(id uint64) bool) bool {
	n := 0
	for _, m := range r.Members {
		if meets(m.ID) {
			n++
		}
	}
	return 2*n > len(r.Members)
}

// A Record is a roster with its place in the log. The one with which a ledger was founded has none.
type Record struct {
	At      raftlog.Position
	Roster  Roster
	Guessed bool // The disk had no roster, and these are the directory's voters. They hold only if no peer knows better.
}

func (r *Record) Code(c *wire.Coder) { c.Fields(&r.At, &r.Roster, &r.Guessed) }

// A View is what one or more replicas know of the roster.
type View struct {
	Settled Record   // The last that is known to be committed.
	Pending []Record // Those after it. One log has at most one, since a leader proposes none until the last is committed.
}

func (v *View) Code(c *wire.Coder) { c.Fields(&v.Settled, wire.List(&v.Pending)) }

// Latest is the last record.
func (v *View) Latest() *Record {
	if n := len(v.Pending); n > 0 {
		return &v.Pending[n-1]
	}
	return &v.Settled
}

// any reports whether some roster that binds meets a condition.
func (v *View) any(meets func(Roster) bool) bool {
	return meets(v.Settled.Roster) || slices.ContainsFunc(v.Pending, func(r Record) bool { return meets(r.Roster) })
}

// Has reports whether a replica is a member, or may be about to become one.
func (v *View) Has(id uint64) bool { return v.any(func(r Roster) bool { return r.Has(id) }) }

// Stays reports whether a replica is a member whether or not a pending record is committed. No other may
// stand, since a survey may not reach it, and so miss what was promised to it.
func (v *View) Stays(id uint64) bool { return !v.any(func(r Roster) bool { return !r.Has(id) }) }

// Names are those of all the replicas that it Has, in order.
func (v *View) Names() (names []string) {
	for _, r := range append([]Record{v.Settled}, v.Pending...) {
		for _, m := range r.Roster.Members {
			names = append(names, m.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// Quorum reports whether a majority of each roster that binds meet a condition.
func (v *View) Quorum(meets func(id uint64) bool) bool {
	return !v.any(func(r Roster) bool { return !r.majority(meets) })
}

// AnyMajority reports whether a majority of some roster that binds meet a condition.
func (v *View) AnyMajority(meets func(id uint64) bool) bool {
	return v.any(func(r Roster) bool { return r.majority(meets) })
}

// Counts reports whether a replica's votes and acknowledgements count, and whether it may stand.
// A demotion is obeyed once it is appended, and a promotion only once it is committed.
func (v *View) Counts(id uint64) bool {
	return v.Has(id) && !v.any(func(r Roster) bool { return r.demotes(id) })
}

// Skips reports whether a survey can do without a replica. That is the other way round:
// from when its demotion or its removal is committed, and only until a record that counts it is appended.
func (v *View) Skips(id uint64) bool {
	return !v.any(func(r Roster) bool { return r.Has(id) && !r.demotes(id) })
}

// Proviso returns the one under which all the demotions that bind can be recalled, or nil.
func (v *View) Proviso() *Proviso {
	p := v.Latest().Roster.Proviso
	other := func(r Roster) bool {
		return (r.Proviso == nil || r.Proviso.Ticket != p.Ticket) && slices.ContainsFunc(r.Members, func(m Member) bool { return m.Demoted })
	}
	if p == nil || v.any(other) {
		return nil
	}
	return p
}

// Settle takes note that a record is committed.
func (v *View) Settle(r Record) {
	if r.At.Index > v.Settled.At.Index || v.Settled.Guessed && !r.Guessed {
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
