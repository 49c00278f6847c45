// Package archive keeps every verdict that a committee has reached, on numbered pages. None of it is in memory.
package archive

import (
	"bytes"
	"encoding/binary"

	"example.com/relay/internal/notary/store"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

func init() { wire.Stored[Page]("notary page", 1) }

// MaxLines bounds the verdicts on one page, and so the work of proving an old one.
const MaxLines = 1024

// A Page is some verdicts that one block decided. Each names the one before,
// so the digest of the last vouches for a committee's whole past.
type Page struct {
	Number   uint64 // From 1.
	Previous protocol.Hash
	Height   uint64
	// History is the digest of the log up to that height. It is the last leaf under the root,
	// so that signatures made on different branches of a forked log never add up.
	History protocol.Hash
	Lines   []Line
}

func (p *Page) Code(c *wire.Coder) {
	c.Fields(&p.Number, &p.Previous, &p.Height, &p.History, wire.List(&p.Lines))
}

// Digest is what the next page holds of this one.
func (p *Page) Digest() protocol.Hash { return protocol.Digest("page", p) }

// Tree returns the one whose root members endorse.
func (p *Page) Tree() protocol.Tree {
	verdicts := make([]protocol.Verdict, len(p.Lines))
	for i := range p.Lines {
		verdicts[i] = p.Lines[i].Verdict
	}
	return protocol.NewTree(verdicts, protocol.Digest("history", &p.History))
}

// A Line is one verdict. A payment has only one line in a whole archive.
type Line struct {
	Deadline   protocol.Instant
	Verdict    protocol.Verdict
	Acceptance *protocol.Proof // If it executes.
}

func (l *Line) Code(c *wire.Coder) { c.Fields(&l.Deadline, &l.Verdict, wire.Optional(&l.Acceptance)) }

// An Archive is one committee's.
type Archive struct {
	disk store.Store
	id   protocol.CommitteeID
}

// Open returns a committee's archive on a disk.
func Open(disk store.Store, id protocol.CommitteeID) Archive { return Archive{disk, id} }

// Find returns the number of the page that holds a payment, or zero.
func (a Archive) Find(id protocol.PaymentID, deadline protocol.Instant) uint64 {
	number, _ := binary.Uvarint(a.disk.Get(store.Index.PaymentKey(a.id, id, deadline)))
	return number
}

// Holds reports whether a payment is on one of the first pages.
func (a Archive) Holds(id protocol.PaymentID, deadline protocol.Instant, pages uint64) bool {
	number := a.Find(id, deadline)
	return number != 0 && number <= pages
}

// Contradicts reports whether the archive has another page under the same number.
func (a Archive) Contradicts(p *Page) bool {
	row := a.needed(p.Number)
	return row != nil && !bytes.Equal(row, wire.Encode(p))
}

// Has reports whether the page of some number has a digest. Page 0 has the zero digest.
func (a Archive) Has(number uint64, digest protocol.Hash) bool {
	return digestOf(load[Page](a.needed(number))) == digest
}

// needed reads a page on which the member's own branch depends. The store fails if it is damaged.
func (a Archive) needed(number uint64) []byte { return a.disk.Get(store.Pages.Key(a.id, number)) }

// File adds a page that the archive does not contradict. It does not sync.
func (a Archive) File(p *Page) {
	changes := []store.Change{{Key: store.Pages.Key(a.id, p.Number), Value: wire.Encode(p)}}
	number := binary.AppendUvarint(nil, p.Number)
	for _, l := range p.Lines {
		changes = append(changes, store.Change{Key: store.Index.PaymentKey(a.id, l.Verdict.Payment, l.Deadline), Value: number})
	}
	a.disk.Write(changes...)
}

// Row returns a page as it is stored, or nil. A damaged page is missing until it is mended, here and for Load and Digest. Others
// choose which old pages are read, and the same question may go to every member, so it must not cost the store.
func (a Archive) Row(number uint64) []byte {
	if row := a.disk.Try(store.Pages.Key(a.id, number)); row != nil {
		return row
	}
	return a.disk.Try(store.Mended.Key(a.id, number))
}

// Mend keeps a true copy of a damaged page, in a table of its own. Written over the
// old one it would bring a compaction to the damaged file, and that costs the store.
func (a Archive) Mend(p *Page) {
	a.disk.Write(store.Change{Key: store.Mended.Key(a.id, p.Number), Value: wire.Encode(p)})
}

// Load returns nil if there is no such page.
func (a Archive) Load(number uint64) *Page { return load[Page](a.Row(number)) }

// Digest returns that of a page, or zero if there is no such page.
func (a Archive) Digest(number uint64) protocol.Hash { return digestOf(a.Load(number)) }

func digestOf(p *Page) protocol.Hash {
	if p != nil {
		return p.Digest()
	}
	return protocol.Hash{}
}

// Seal returns the one that this member has put together for a page, or nil. Members gather different ones.
func (a Archive) Seal(number uint64) *protocol.Seal {
	return load[protocol.Seal](a.disk.Try(store.Seals.Key(a.id, number)))
}

// SaveSeal keeps a page's seal.
func (a Archive) SaveSeal(number uint64, seal *protocol.Seal) {
	a.disk.Write(store.Change{Key: store.Seals.Key(a.id, number), Value: wire.Encode(seal)})
}

// load is for what this notary stored itself, under the store's checksums.
func load[T any, P wire.Pointer[T]](row []byte) *T {
	if row == nil {
		return nil
	}
	v := new(T)
	if err := wire.Decode(row, P(v)); err != nil {
		panic(err)
	}
	return v
}
