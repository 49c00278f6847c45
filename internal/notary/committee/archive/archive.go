// Package archive keeps a committee's verdicts on numbered pages, until closings take their place.
package archive

import (
	"bytes"

	"example.com/relay/internal/notary/store"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// An Archive is one committee's. Its copies share what it remembers of the index, so one seat opens it once.
type Archive struct {
	*index
	rest func(part float64) // See Resting.
}

// Open returns a committee's archive on a disk.
func Open(disk store.Store, id protocol.CommitteeID) Archive {
	return Archive{&index{disk: disk, id: id}, func(float64) {}}
}

// Find returns the number of the page that holds a payment, or zero.
func (a Archive) Find(id protocol.PaymentID, deadline protocol.Instant) uint64 {
	if number := a.find(id, deadline); number > a.floor {
		return number
	}
	return 0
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
func (a Archive) needed(number uint64) []byte {
	return current(a.disk.Get(store.Pages.Key(a.id, number)))
}

// File adds a page that the archive does not contradict. It does not sync.
func (a Archive) File(p *Page) {
	p.Open(a.id)
	row := wire.Append(make([]byte, 0, 128+48*len(p.verdicts)+136*len(p.Batches)), p)
	a.disk.Write(append(a.add(p), store.Change{Key: store.Pages.Key(a.id, p.Number), Value: row})...)
}

// Row returns a page as it is stored, or nil. A damaged page is missing until it is mended, here and for Load and Digest. Others
// choose which old pages are read, and the same question may go to every member, so it must not cost the store.
func (a Archive) Row(number uint64) []byte {
	if row := a.disk.Try(store.Pages.Key(a.id, number)); row != nil {
		return current(row)
	}
	return current(a.disk.Try(store.Mended.Key(a.id, number)))
}

// Mend keeps a true copy of a damaged page, in a table of its own. Written over the
// old one it would bring a compaction to the damaged file, and that costs the store.
func (a Archive) Mend(p *Page) {
	a.disk.Write(store.Change{Key: store.Mended.Key(a.id, p.Number), Value: wire.Encode(p)})
}

// Load returns an open page, or nil if there is no such page.
func (a Archive) Load(number uint64) *Page {
	p := load[Page](a.Row(number))
	if p != nil {
		p.Open(a.id)
	}
	return p
}

// Digest returns that of a page, or zero if there is no such page.
func (a Archive) Digest(number uint64) protocol.Hash { return digestOf(load[Page](a.Row(number))) }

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
