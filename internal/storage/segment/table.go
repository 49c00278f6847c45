package segment

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"

	"example.com/relay/protocol/wire"
)

// Tables and filters are made of pages, each of which ends with its checksum. So nothing of them need be in memory.
const (
	pageSize = 4096
	pageRoom = pageSize - 4
)

type page [pageSize]byte

// An extent is some pages of a file.
type extent struct {
	At, Pages uint64
	Base      uint64 // Of a table: no value is less.
}

func (e *extent) Code(c *wire.Coder) { c.Fields(&e.At, &e.Pages, &e.Base) }

func (e *extent) end() uint64 { return e.At + e.Pages*pageSize }

func (f *file) readPage(e *extent, n uint64, into *page) error {
	at := e.At + n*pageSize
	err := f.read(into[:], at)
	if err == nil && checksum(into[:pageRoom])^uint32(n^f.stamp()) != order.Uint32(into[pageRoom:]) {
		err = damaged(f.path, fmt.Sprint("fails its checksum at byte ", at))
	}
	return err
}

// A pager writes an extent. It keeps its first error for the end.
type pager struct {
	extent
	to      sink
	stamp   uint64 // Of the file, so that no other's page passes for one of its own.
	current page
	full    []byte
	err     error
}

func (w *pager) turn() {
	const batch = 64 * pageSize
	order.PutUint32(w.current[pageRoom:], checksum(w.current[:pageRoom])^uint32(w.Pages^w.stamp))
	w.full, w.current, w.Pages = append(w.full, w.current[:]...), page{}, w.Pages+1
	if len(w.full) >= batch {
		w.write()
	}
}

func (w *pager) write() {
	if w.err == nil && len(w.full) > 0 {
		_, w.err = w.to.WriteAt(w.full, int64(w.end())-int64(len(w.full)))
	}
	w.full = w.full[:0]
}

// A table is a sorted list of pairs. A page has a count, and then each key as its difference from the one before.
// A value is its difference from the one before under the same key, or else from the base.
type pair struct{ key, value uint64 }

func (a pair) less(b pair) bool { return a.key < b.key || a.key == b.key && a.value < b.value }

type tableWriter struct {
	pager
	count, used int
	last        pair
}

func (w *tableWriter) add(p pair) {
	if 2+w.used+2*binary.MaxVarintLen64 > pageRoom {
		w.endPage()
	}
	if w.count == 0 || p.key != w.last.key {
		w.last.value = w.Base
	}
	w.used += binary.PutUvarint(w.current[2+w.used:], p.key-w.last.key)
	w.used += binary.PutUvarint(w.current[2+w.used:], p.value-w.last.value)
	w.count, w.last = w.count+1, p
}

func (w *tableWriter) endPage() {
	order.PutUint16(w.current[:], uint16(w.count))
	w.turn()
	w.count, w.used, w.last = 0, 0, pair{}
}

func (w *tableWriter) finish() (extent, error) {
	if w.count > 0 {
		w.endPage()
	}
	w.write()
	return w.extent, w.err
}

func writeTable(to sink, stamp, at uint64, pairs []pair) (extent, error) {
	w := tableWriter{pager: pager{extent: extent{At: at}, to: to, stamp: stamp}}
	for _, p := range pairs {
		w.add(p)
	}
	return w.finish()
}

// A cursor is a place in a table.
type cursor struct {
	file  *file
	table *extent
	page  page
	n     uint64 // Of the page.
	pairs []pair
	i     int
	err   error
}

// valid is false beyond either end, and after an error.
func (c *cursor) valid() bool { return c.err == nil && c.i >= 0 && c.i < len(c.pairs) }

func (c *cursor) pair() pair { return c.pairs[c.i] }

// load reads up to limit pairs of a page.
func (c *cursor) load(n uint64, limit int) bool {
	c.n, c.pairs = n, c.pairs[:0]
	if c.err = c.file.readPage(c.table, n, &c.page); c.err != nil {
		return false
	}
	last, data := pair{0, c.table.Base}, c.page[2:pageRoom]
	for range min(int(order.Uint16(c.page[:])), limit) {
		key, a := binary.Uvarint(data)
		value, b := binary.Uvarint(data[max(a, 0):])
		if a <= 0 || b <= 0 {
			c.pairs = nil
			break
		}
		if key != 0 {
			last.value = c.table.Base
		}
		last, data = pair{last.key + key, last.value + value}, data[a+b:]
		c.pairs = append(c.pairs, last)
	}
	if len(c.pairs) == 0 {
		c.err = damaged(c.file.path, "has a page that does not decode")
	}
	return c.err == nil
}

// seek goes to the first pair that is not less than one, or backward to the last that is not greater.
func (c *cursor) seek(f *file, table *extent, to pair, backward bool) {
	c.file, c.table, c.pairs, c.i, c.err = f, table, c.pairs[:0], 0, nil
	if table.Pages == 0 {
		return
	}
	// Keys are hashes, so a few guesses mostly find the page. Halving finds it where they do not.
	const guesses = 4
	low, high, lowKey, highKey := uint64(0), table.Pages, uint64(0), uint64(math.MaxUint64)
	for step := 0; high-low > 1; step++ {
		middle := (low + high) / 2
		if step < guesses && table == &f.Keys && lowKey < highKey {
			middle = min(max(low+uint64(float64(to.key-lowKey)/float64(highKey-lowKey)*float64(high-low)), low+1), high-1)
		}
		if !c.load(middle, 1) {
			return
		}
		if first := c.pairs[0]; to.less(first) {
			high, highKey = middle, first.key
		} else {
			low, lowKey = middle, first.key
		}
	}
	if !c.load(low, pageSize) {
		return
	}
	for c.i < len(c.pairs)-1 && c.pair().less(to) {
		c.i++
	}
	if backward && to.less(c.pair()) || !backward && c.pair().less(to) {
		c.step(backward)
	}
}

func (c *cursor) step(backward bool) {
	if !backward {
		if c.i++; c.i == len(c.pairs) && c.n+1 < c.table.Pages && c.load(c.n+1, pageSize) {
			c.i = 0
		}
	} else if c.i--; c.i < 0 && c.n > 0 && c.load(c.n-1, pageSize) {
		c.i = len(c.pairs) - 1
	}
}

// A filter is a split-block Bloom filter: a key sets one bit in each word of one cache line. Lines are in
// the order of their keys, so a filter of any size is written a page at a time. It is wrong for about one absent key in 4,000.
const (
	lineSize     = 64
	linesPerPage = pageRoom / lineSize
	bitsPerKey   = 20
	keysPerPage  = linesPerPage * lineSize * 8 / bitsPerKey
)

// lineOf says where a key is in a filter of so many pages.
func lineOf(key, pages uint64) (n, offset uint64) {
	line, _ := bits.Mul64(key, pages*linesPerPage)
	return line / linesPerPage, line % linesPerPage * lineSize
}

// bitsOf has six bits for each word, from the top.
func bitsOf(key uint64) uint64 { return (key ^ key>>32) * 0x9e3779b97f4a7c15 }

func (p *page) mayHave(offset, key uint64) bool {
	line, all, h := p[offset:offset+lineSize], uint64(1), bitsOf(key)
	for word := 0; word < lineSize; word, h = word+8, h<<6 {
		all &= order.Uint64(line[word:]) >> (h >> 58)
	}
	return all != 0
}

// An indexWriter writes a filter and a table of keys side by side, from pairs in order.
type indexWriter struct {
	filter      pager
	filterPages uint64
	keys        tableWriter
	count, last uint64
}

// newIndexWriter takes the most keys that there may be, and the least value.
func newIndexWriter(to sink, stamp, at, keys, base uint64) *indexWriter {
	w := &indexWriter{filterPages: keys/keysPerPage + 1}
	w.filter.to, w.filter.At, w.filter.stamp, w.keys.stamp = to, at, stamp, stamp
	w.keys.to, w.keys.At, w.keys.Base = to, at+w.filterPages*pageSize, base
	return w
}

func (w *indexWriter) add(p pair) {
	if w.keys.add(p); w.count > 0 && p.key == w.last {
		return
	}
	w.count, w.last = w.count+1, p.key
	n, offset := lineOf(p.key, w.filterPages)
	for w.filter.Pages < n {
		w.filter.turn()
	}
	line, h := w.filter.current[offset:offset+lineSize], bitsOf(p.key)
	for word := 0; word < lineSize; word, h = word+8, h<<6 {
		order.PutUint64(line[word:], order.Uint64(line[word:])|1<<(h>>58))
	}
}

// finish ends the file with a footer, and syncs it.
func (w *indexWriter) finish(f footer) (err error) {
	for w.filter.Pages < w.filterPages {
		w.filter.turn()
	}
	if w.filter.write(); w.filter.err != nil {
		return w.filter.err
	}
	if f.Keys, err = w.keys.finish(); err != nil {
		return err
	}
	f.Filter, f.KeyCount = w.filter.extent, w.count
	if _, err := w.keys.to.WriteAt(f.encode(), int64(f.Keys.end())); err != nil {
		return err
	}
	return w.keys.to.Sync()
}
