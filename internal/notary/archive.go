package notary

import (
	"bytes"
	"encoding/binary"

	"example.com/relay/internal/notary/store"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// maxPage bounds the verdicts under one seal, and so the work of proving an old one.
const maxPage = 1024

// A record is the verdicts under one seal, as they are kept for good. Each names
// the one before, so the digest of the last vouches for a committee's whole past.
type record struct {
	Number   uint64 // From 1.
	Previous protocol.Hash
	Seal     protocol.Seal // An ordinary one is kept without votes: members gather different ones.
	// History is the digest of the log up to an ordinary seal's height. It is the last leaf under
	// the root, so that signatures made on different branches of a forked log never add up.
	History   protocol.Hash
	Signature protocol.Signature // Under a fast seal, the receiver's on the root.
	Lines     []line
}

func (r *record) Code(c *wire.Coder) {
	c.Fields(&r.Number, &r.Previous, &r.Seal, &r.History, &r.Signature, wire.List(&r.Lines))
}

func (r *record) digest() protocol.Hash { return protocol.Digest("page", r) }

type line struct {
	Deadline   protocol.Instant
	Verdict    protocol.Verdict
	Acceptance *protocol.Proof // If it executes, on an ordinary page.
}

func (l *line) Code(c *wire.Coder) { c.Fields(&l.Deadline, &l.Verdict, wire.Optional(&l.Acceptance)) }

// A page is a record in use.
type page struct {
	record
	tree protocol.Tree
	seal *protocol.Seal // Nil until there are enough votes.

	votes  votes // Towards an ordinary seal. Not yet checked.
	orders []order
	wanted map[order]bool
	old    bool // It was read back from the disk.
	used   protocol.Instant
	asked  protocol.Instant // When this member filed it, or last asked for its votes. Zero if neither.
}

func newPage(r record) *page {
	verdicts := make([]protocol.Verdict, len(r.Lines))
	for i := range r.Lines {
		verdicts[i] = r.Lines[i].Verdict
	}
	if r.Seal.Fast {
		return &page{record: r, tree: protocol.NewTree(verdicts)}
	}
	return &page{record: r, tree: protocol.NewTree(verdicts, protocol.Digest("history", &r.History))}
}

// statement is what a member signs to endorse the page.
func (pg *page) statement() protocol.Hash { return pg.Seal.Statement(pg.tree.Root()) }

// leaf returns a line as a ledger needs it.
func (pg *page) leaf(i int) protocol.Leaf {
	l := &pg.Lines[i]
	leaf := protocol.Leaf{Payment: l.Verdict.Payment, Execute: l.Verdict.Execute, Path: pg.tree.Path(i), Acceptance: l.Acceptance}
	if pg.Seal.Fast && leaf.Execute {
		leaf.Acceptance = &protocol.Proof{Path: leaf.Path, Signature: pg.Signature}
	}
	return leaf
}

// An archive is every verdict that a committee has reached. None of it is in memory.
type archive struct {
	disk store.Store
	id   protocol.CommitteeID
}

// key puts the deadline first. Payments then arrive nearly in the store's
// order, which spares it most of the work of keeping them sorted.
func (a archive) key(table store.Table, id protocol.PaymentID, deadline protocol.Instant) []byte {
	return append(table.Key(a.id, uint64(deadline)), id[:]...)
}

// find returns the number of the first page that holds a payment, or zero.
func (a archive) find(id protocol.PaymentID, deadline protocol.Instant) uint64 {
	number, _ := binary.Uvarint(a.disk.Get(a.key(store.Index, id, deadline)))
	return number
}

// holds reports whether a payment is on one of the first pages.
func (a archive) holds(id protocol.PaymentID, deadline protocol.Instant, pages uint64) bool {
	number := a.find(id, deadline)
	return number != 0 && number <= pages
}

// file returns the changes that add a page. A fast page may repeat a
// verdict, and the index must name the first page to hold it.
func (a archive) file(r *record, first func(*line) bool) []store.Change {
	changes := []store.Change{{Key: store.Pages.Key(a.id, r.Number), Value: wire.Encode(r)}}
	number := binary.AppendUvarint(nil, r.Number)
	for i := range r.Lines {
		if l := &r.Lines[i]; first(l) {
			changes = append(changes, store.Change{Key: a.key(store.Index, l.Verdict.Payment, l.Deadline), Value: number})
		}
	}
	return changes
}

// contradicts reports whether the archive has another page under the record's number.
func (a archive) contradicts(r *record) bool {
	row := a.disk.Get(store.Pages.Key(a.id, r.Number))
	return row != nil && !bytes.Equal(row, wire.Encode(r))
}

// digest returns that of a page, or zero if there is no such page.
func (a archive) digest(number uint64) protocol.Hash {
	if pg := a.load(number); pg != nil {
		return pg.digest()
	}
	return protocol.Hash{}
}

// load returns nil if there is no such page.
func (a archive) load(number uint64) *page {
	row := a.disk.Get(store.Pages.Key(a.id, number))
	if row == nil {
		return nil
	}
	var r record
	mustDecode(row, &r)
	p := newPage(r)
	if r.Seal.Fast {
		p.seal = &p.Seal
	} else if row := a.disk.Get(store.Seals.Key(a.id, number)); row != nil {
		p.seal = new(protocol.Seal)
		mustDecode(row, p.seal)
	}
	return p
}
