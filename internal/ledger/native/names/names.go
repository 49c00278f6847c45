// Package names numbers the names of a ledger's accounts, of which there may be a hundred million.
// Its tables have no pointer for each name, so they cost the garbage collector next to nothing.
package names

import (
	"bytes"
	"hash/maphash"
	"iter"
	"math"
	"sort"
	"strings"

	"github.com/google/btree"

	"example.com/relay/protocol"
)

const perPage = 256

type page struct {
	text []byte
	ends [perPage + 1]uint16
}

// A Table gives numbers from zero, in the order in which names are added. They mean nothing to another replica.
type Table struct {
	pages  []*page
	count  uint32
	seed   maphash.Seed
	byName index
	// byLikeness has each kind of likeness, unless that is the name itself. So numbers take no room.
	byLikeness [2]index
	ordered    *btree.BTreeG[uint32]
	sought     []byte

	// A start loads names in order, so those need no tree, and their index is made in one pass. Neither of the above has them.
	loadedFrom, loaded uint32
	slots              []uint64 // A hash, and a number plus one. Nil until it is needed.
}

// An index is by hash. Where two clash, the later takes the next hash that is free.
type index map[uint32]uint32

// sought is the number of a name that is not in the table, and is being compared with those that are.
const sought = math.MaxUint32

// New returns an empty table.
func New() *Table {
	t := &Table{seed: maphash.MakeSeed(), byName: index{}, byLikeness: [2]index{{}, {}}}
	t.ordered = btree.NewG(128, t.less)
	return t
}

func (t *Table) less(a, b uint32) bool { return bytes.Compare(t.text(a), t.text(b)) < 0 }

// Len is how many names there are.
func (t *Table) Len() int { return int(t.count) }

func (t *Table) text(n uint32) []byte {
	if n == sought {
		return t.sought
	}
	p := t.pages[n/perPage]
	return p.text[p.ends[n%perPage]:p.ends[n%perPage+1]]
}

// search returns the number under a key, or else the hash under which to put one.
func (t *Table) search(in index, key string, is func(n uint32) bool) (uint32, bool) {
	for hash := uint32(maphash.String(t.seed, key)); ; hash++ {
		if n, taken := in[hash]; !taken {
			return hash, false
		} else if is(n) {
			return n, true
		}
	}
}

func (t *Table) searchName(name string) (uint32, bool) {
	return t.search(t.byName, name, func(n uint32) bool { return string(t.text(n)) == name })
}

func (t *Table) searchLikeness(kind int, likeness string) (uint32, bool) {
	return t.search(t.byLikeness[kind], likeness, func(n uint32) bool { return protocol.Likenesses(string(t.text(n)))[kind] == likeness })
}

// Find returns a name's number.
func (t *Table) Find(name string) (int, bool) {
	if n, found := t.searchName(name); found || t.loaded == 0 {
		return int(n), found
	}
	t.Index()
	hash := maphash.String(t.seed, name)
	for at := t.home(hash); t.slots[at] != 0; at = (at + 1) % len(t.slots) {
		if slot := t.slots[at]; uint32(slot>>32) == uint32(hash) && string(t.text(uint32(slot)-1)) == name {
			return int(uint32(slot) - 1), true
		}
	}
	return 0, false
}

func (t *Table) home(hash uint64) int { return int(hash >> 32 * uint64(len(t.slots)) >> 32) }

// Index ends the loading.
func (t *Table) Index() {
	if t.slots != nil {
		return
	}
	t.slots = make([]uint64, int(t.loaded)*3/2+1)
	for n := t.loadedFrom; n < t.loadedFrom+t.loaded; n++ {
		hash := maphash.Bytes(t.seed, t.text(n))
		at := t.home(hash)
		for t.slots[at] != 0 {
			at = (at + 1) % len(t.slots)
		}
		t.slots[at] = hash<<32 | uint64(n+1)
	}
}

// Load is Add for the names of a checkpoint, which come together and in order.
func (t *Table) Load(name string) int {
	if n, found := t.searchName(name); found {
		return int(n)
	}
	if t.loaded == 0 {
		t.loadedFrom = t.count
	} else if t.loadedFrom+t.loaded != t.count || t.slots != nil || string(t.text(t.count-1)) >= name {
		panic("names: " + name + " is loaded out of turn")
	}
	t.loaded++
	return int(t.push(name))
}

// HasLikeness reports whether some other name has a likeness of a kind.
func (t *Table) HasLikeness(kind int, likeness string) bool {
	_, found := t.searchLikeness(kind, likeness)
	return found
}

// Add returns the number of a valid name, which it may have already.
func (t *Table) Add(name string) int {
	if n, found := t.Find(name); found {
		return n
	}
	hash, _ := t.searchName(name)
	n := t.push(name)
	t.byName[hash] = n
	t.ordered.ReplaceOrInsert(n)
	return int(n)
}

func (t *Table) push(name string) uint32 {
	n := t.count
	if t.count++; n%perPage == 0 {
		t.pages = append(t.pages, &page{text: make([]byte, 0, perPage*len(name))})
	}
	p := t.pages[n/perPage]
	p.text = append(p.text, name...)
	p.ends[n%perPage+1] = uint16(len(p.text))
	if name[0] != '0' && !strings.ContainsFunc(name, func(c rune) bool { return c < '0' || c > '9' }) {
		return n // Such a number is its own likeness, and to find that out was a fifth of a start.
	}
	for kind, likeness := range protocol.Likenesses(name) {
		if likeness == name {
			continue
		}
		if hash, found := t.searchLikeness(kind, likeness); !found {
			t.byLikeness[kind][hash] = n
		}
	}
	return n
}

// From yields the names from one on, in order, with their numbers. Each is valid only until the next.
func (t *Table) From(name string) iter.Seq2[[]byte, int] {
	return func(yield func([]byte, int) bool) {
		t.sought = append(t.sought[:0], name...)
		next := t.loadedFrom + uint32(sort.Search(int(t.loaded), func(i int) bool { return !t.less(t.loadedFrom+uint32(i), sought) }))
		more := true
		loadedWhile := func(wanted func() bool) bool {
			for ; more && next < t.loadedFrom+t.loaded && wanted(); next++ {
				more = yield(t.text(next), int(next))
			}
			return more
		}
		t.ordered.AscendGreaterOrEqual(sought, func(n uint32) bool {
			more = loadedWhile(func() bool { return t.less(next, n) }) && yield(t.text(n), int(n))
			return more
		})
		loadedWhile(func() bool { return true })
	}
}
