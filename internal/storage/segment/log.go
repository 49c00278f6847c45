// Package segment keeps a history that only grows: numbered blocks, in files that are closed by size or by age.
//
// A closed segment never changes. It has its own index and filter, every part of it has a checksum, and its digest covers all the
// segments before it. A block is written once. Only indexes are written again, eight into one, so a look-up asks few filters.
//
// The oldest segments can leave for an Archive, where they are signed, and can still be read.
//
// The log has no commit of its own. Its owner stores the End that a flush returns, and after a crash opens the log as of that.
package segment

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// ErrDamaged means that a file is missing, or is not what was written. The other files can still be read.
var ErrDamaged = errors.New("a file of the history is damaged")

// ErrMissing is the kind of that in which a file is not there at all.
var ErrMissing = fmt.Errorf("%w", ErrDamaged)

// A Block is what is written, checked and read as one.
type Block struct {
	Number  uint64 // Above zero, and above that of the block before.
	Time    protocol.Instant
	Keys    []uint64 // By which Lookup finds it. Read leaves them out.
	Data    []byte
	Extra   []byte   // Optional. It is kept in a file of its own, until that is shed.
	Loans   []Loan   // Optional. They are never shed.
	Lender  *Lender  // Of those. Read leaves it out.
	Brings  [][]byte // If that is from Collect, the bytes of each loan that no earlier block has had.
	Segment uint64   // The index of its own. Only Read fills it in.

	lent bool // Its slices are the log's.
}

// Key makes one from a hash. Others may share it, so a reader must check what it finds.
func Key(hash []byte) uint64 { return binary.BigEndian.Uint64(hash) }

// An End says how far a log is durable. The zero value is an empty log's.
type End struct {
	Summary        // Of the open segment, which may be empty.
	Shed    uint64 // How many segments have lost their extras.
	First   uint64 // How many have left for the archive.
}

func (e *End) Code(c *wire.Coder) { c.Fields(&e.Summary, &e.Shed, &e.First) }

// Limits say when a segment is closed. A start reads all the open one, and its index is in memory.
type Limits struct {
	Bytes uint64
	Span  time.Duration
	// Horizon, unless zero, is about how long blocks stay before they leave. Segments and merged indexes
	// leave whole, so they are kept to a small part of that.
	Horizon time.Duration
	Filters uint64 // The most bytes of filters to keep in memory. The rest are left to the system's cache.
}

// DefaultLimits make that about a tenth of a second, and 15 MB. They have room for the filters of 100 million keys.
var DefaultLimits = Limits{Bytes: 32 << 20, Span: time.Hour, Filters: 256 << 20}

// extraRatio is how many times larger than the limit a segment's extras may grow.
const extraRatio = 8

// A Log is safe for concurrent use. No reader waits for a write.
type Log struct {
	folder

	mu      sync.Mutex
	limits  Limits
	first   uint64   // How many segments have left.
	afters  []uint64 // For each closed segment from there on, the number of the last block before it.
	parts   []*part  // The segments that are not yet closed on disk. All but the last are full.
	runs    []*run   // The indexes of the closed segments, in order.
	opened  []*file  // Closed segments that were read lately, the latest first.
	shed    uint64
	removed uint64    // How many segments' extras have been named as garbage,
	saved   uint64    // and how many the last flush gave up.
	garbage []string  // Files for the next flush to remove,
	left    []string  // and for the one after it.
	sure    [2]uint64 // How many segments had been closed at the last two Releases. No start can open one of the earlier again.
	added   int       // Keys, since the last flush.
	cursor  cursor
	numbers []uint64
	unused  *Lender
	folded  []uint64 // The segments whose blocks are read from another file.

	merges []*merge // Only a flush's job uses them.
}

// SetLimits applies to the open segment too. Zero means the default.
func (l *Log) SetLimits(limits Limits) {
	l.mu.Lock()
	defer l.mu.Unlock()
	d := DefaultLimits
	if limits.Horizon != 0 {
		d.Span = min(d.Span, limits.Horizon/segmentsPerHorizon)
	}
	l.limits = Limits{cmp.Or(limits.Bytes, d.Bytes), cmp.Or(limits.Span, d.Span), limits.Horizon, cmp.Or(limits.Filters, d.Filters)}
}

// closed is how many segments have been closed, with those that have left.
func (l *Log) closed() uint64 { return l.first + uint64(len(l.afters)) }

// From is the number of the last block that has left, or is in a hole. The log has all that follow it.
func (l *Log) From() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return max(l.after(l.first), l.open().Hole)
}

// Skip adds a hole, for the blocks up to a number, which had left the log that this one copies.
func (l *Log) Skip(last uint64) {
	l.Seal()
	l.Add(Block{Number: last})
	l.Seal()
}

func (l *Log) open() *part { return l.parts[len(l.parts)-1] }

// Last is the number of the last block, or zero.
func (l *Log) Last() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.open().Last
}

// Add appends a block, which can be read at once, and is durable after the next flush. It keeps all its slices but Keys.
func (l *Log) Add(b Block) {
	l.mu.Lock()
	defer l.mu.Unlock()
	p := l.open()
	if b.Number <= p.Last {
		panic(fmt.Sprintf("segment: block %d follows block %d", b.Number, p.Last))
	}
	switch {
	case b.Lender == nil && b.Time.Sub(p.Earliest).Abs() >= l.limits.Span:
		l.seal()
	case b.Lender != nil && b.Lender == l.unused:
		l.seal()
		l.open().lender, l.open().entries, l.unused = b.Lender, b.Lender.file, nil
		if p.lender != nil { // A log that has filled one is likely to fill the next.
			l.open().heads.grow(p.heads.len)
		}
	case b.Lender != nil && b.Lender != p.lender:
		panic(fmt.Sprintf("segment: block %d has the lender of an earlier segment", b.Number))
	}
	p, l.added = l.open(), l.added+len(b.Keys)
	if p.add(b); b.Lender == nil && l.filled(p) {
		l.seal()
	}
}

func (l *Log) filled(p *part) bool {
	return p.Size >= l.limits.Bytes || p.Extra >= extraRatio*l.limits.Bytes
}

// Seal has the next block begin a segment.
func (l *Log) Seal() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.seal()
}

func (l *Log) seal() {
	if p := l.open(); p.Size > 0 {
		l.parts = append(l.parts, newPart(p.next()))
	}
}

// Ends returns the last numbers of the full segments that come after a block.
func (l *Log) Ends(after uint64) (ends []uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	i, _ := slices.BinarySearch(l.afters, after+1)
	ends = slices.Clone(l.afters[i:])
	for _, p := range l.parts {
		if p.After > after {
			ends = append(ends, p.After)
		}
	}
	return ends
}

// Drop forgets all that follows a block, which must be the last of all or of its segment. No flush may be under way.
func (l *Log) Drop(after uint64) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.open().Last == after {
		return nil
	}
	keep := slices.IndexFunc(l.parts, func(p *part) bool { return p.After == after })
	start := l.parts[max(keep, 0)].Summary
	if keep < 0 {
		index, found := slices.BinarySearch(l.afters, after)
		if !found {
			panic(fmt.Sprintf("segment: block %d does not end a segment", after))
		}
		f, err := l.segment(l.first + uint64(index))
		if err != nil {
			return err
		}
		keep, start = 0, f.Summary
		l.dropClosed(start.Index)
	}
	for _, p := range l.parts[keep:] {
		p.close()
		l.garbage = append(l.garbage, p.name(openSuffix), p.name(extraSuffix), p.name(entriesSuffix))
	}
	l.parts = append(l.parts[:keep], newPart(Summary{Index: start.Index, After: after, Last: after, Previous: start.Previous, Digest: start.Previous, Hole: start.Hole}))
	return nil
}

func (l *Log) dropClosed(from uint64) {
	l.closeFiles()
	l.runs = slices.DeleteFunc(l.runs, func(r *run) bool {
		if r.end() > from && r.count > 1 {
			l.garbage = append(l.garbage, r.name)
		}
		return r.end() > from
	})
	for index := from; index < l.closed(); index++ {
		l.garbage = append(l.garbage, l.name(index, closedSuffix), l.name(index, extraSuffix), l.name(index, entriesSuffix))
	}
	l.afters, l.sure = l.afters[:from-l.first], [2]uint64{min(l.sure[0], from), min(l.sure[1], from)}
	l.coverRest()
}

// Shed gives up the extras of the closed segments whose blocks are all older than a time.
// Their files go in the flush after the next, by when the owner must have stored an End that says so.
func (l *Log) Shed(before protocol.Instant) error {
	const atOnce = 16
	l.mu.Lock()
	defer l.mu.Unlock()
	for limit := min(l.shed+atOnce, l.closed()); l.shed < limit; l.shed++ {
		f, err := l.segment(l.shed)
		if err != nil || f.Latest >= before {
			return err
		}
		closeAll(&f.extra)
	}
	return nil
}

// Close releases the files, and saves nothing. No flush may be under way.
func (l *Log) Close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.closeFiles()
	l.closeUnused()
	for _, p := range l.parts {
		p.close()
	}
}

func (l *Log) closeFiles() {
	for _, f := range l.opened {
		f.close()
	}
	for _, r := range l.runs {
		r.close()
	}
	for _, m := range l.merges {
		m.close()
	}
	l.opened, l.merges = nil, nil
}

// closeAll reports no error, since all that matters in the files has been synced.
func closeAll(files ...*vfs.File) {
	for _, f := range files {
		if *f != nil {
			_, *f = (*f).Close(), nil
		}
	}
}
