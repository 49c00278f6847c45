package segment

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A segment's file has a frame for each block. Closing it adds a table of the frames, a filter, a table of the keys, and a footer.
// A merged index has no frames, and its first table has its segments' digests. docs/formats.md has the bytes.
const (
	openSuffix    = ".open"
	closedSuffix  = ".seg"
	extraSuffix   = ".extra"
	entriesSuffix = ".entries" // A Lender.
	wholeSuffix   = ".whole"   // What takes the place of that, in a volume that has been folded.
	indexSuffix   = ".index"
	newSuffix     = ".new" // An index that is being merged.
)

func init() { wire.Stored[footer]("segment footer", 1) }

// A Summary describes a segment.
type Summary struct {
	Index            uint64 // How many come before it.
	After, Last      uint64 // Its blocks' numbers are above the one, and up to the other.
	Earliest, Latest protocol.Instant
	Size, Extra      uint64        // The bytes of its frames, and of its extras.
	Previous, Digest protocol.Hash // Of the chain of frames, before it and with it.
	Hole             uint64        // Where the last hole before it ends, or zero.
}

func (s *Summary) Code(c *wire.Coder) {
	c.Fields(&s.Index, &s.After, &s.Last, &s.Earliest, &s.Latest, &s.Size, &s.Extra, &s.Previous, &s.Digest, &s.Hole)
}

func (s *Summary) next() Summary {
	next := Summary{Index: s.Index + 1, After: s.Last, Last: s.Last, Previous: s.Digest, Digest: s.Digest, Hole: s.Hole}
	if s.isHole() {
		next.Hole = s.Last
	}
	return next
}

// isHole reports whether a full segment only stands for blocks that the log never had. It has one block, with no data.
func (s *Summary) isHole() bool { return s.Size == headerSize }

// stamp is enough of the digest to tell this history from any other, unless that was forged.
func (s *Summary) stamp() uint64 { return Key(s.Digest[:]) }

func (s *Summary) name(suffix string) string { return nameOf(s.Index, s.After, suffix) }

func nameOf(a, b uint64, suffix string) string { return fmt.Sprintf("%08d-%d%s", a, b, suffix) }

// A footer's version is also that of the frames and the pages.
type footer struct {
	Summary              // In a merged index, of its last segment, but that After, Earliest and Previous are of its first.
	Frames, Filter, Keys extent
	KeyCount             uint64
}

func (f *footer) Code(c *wire.Coder) {
	c.Fields(&f.Summary, &f.Frames, &f.Filter, &f.Keys, &f.KeyCount)
}

const (
	footerTail = 8 // Its length and its checksum.
	maxFooter  = 512
)

var (
	order      = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

func checksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

func (f *footer) encode() []byte {
	data := wire.Encode(f)
	return order.AppendUint32(order.AppendUint32(data, uint32(len(data))), checksum(data))
}

type folder struct {
	disk vfs.FS
	dir  string
}

func (d folder) path(name string) string { return d.disk.PathJoin(d.dir, name) }

// A file is a segment or an index, opened.
type file struct {
	footer
	path                 string
	data, extra, entries vfs.File
}

func damaged(path, what string) error { return fmt.Errorf("%w: %s %s", ErrDamaged, path, what) }

func missing(path string) error { return fmt.Errorf("%w: %s is missing", ErrMissing, path) }

func (d folder) openFile(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.disk.Open(d.path(name), options...)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, missing(d.path(name))
	}
	return f, err
}

// openClosed opens a file that has a footer.
func (d folder) openClosed(name string) (f *file, err error) {
	f = &file{path: d.path(name)}
	if f.data, err = d.openFile(name); err != nil {
		return nil, err
	}
	if err := f.readFooter(); err != nil {
		f.close()
		return nil, err
	}
	return f, nil
}

func (f *file) readFooter() error {
	info, err := f.data.Stat()
	if err != nil {
		return err
	}
	tail := make([]byte, min(info.Size(), maxFooter))
	if err := f.read(tail, uint64(info.Size())-uint64(len(tail))); err != nil {
		return err
	}
	end := len(tail) - footerTail
	if end < 0 || int(order.Uint32(tail[end:])) > end {
		return damaged(f.path, "has no footer")
	}
	data := tail[end-int(order.Uint32(tail[end:])) : end]
	if checksum(data) != order.Uint32(tail[end+4:]) {
		return damaged(f.path, "has a footer that fails its checksum")
	}
	if err = wire.Decode(data, &f.footer); err != nil && !errors.Is(err, wire.ErrTooNew) {
		return damaged(f.path, "has a footer that does not decode")
	}
	return err
}

func (f *file) read(into []byte, at uint64) error { return readAt(f.data, f.path, into, at) }

func readAt(f vfs.File, path string, into []byte, at uint64) error {
	n, err := f.ReadAt(into, int64(at))
	switch {
	case n == len(into):
		return nil
	case err == nil || errors.Is(err, io.EOF):
		return damaged(path, "is cut short")
	}
	return err
}

func (f *file) close() { closeAll(&f.data, &f.extra, &f.entries) }

// A frame is a header, a block's loans if it has a lender, its data, and the SHA-256 of its extra if it has one. These are the header's fields.
type frame []byte

const headerSize = 40

// withLoans is a bit of the length of the data, which then counts them.
const withLoans = 1 << 31

func (f frame) sum() uint32            { return order.Uint32(f) } // Of the rest of the frame.
func (f frame) dataSize() int          { return int(order.Uint32(f[4:]) &^ withLoans) }
func (f frame) hasLoans() bool         { return order.Uint32(f[4:])&withLoans != 0 }
func (f frame) number() uint64         { return order.Uint64(f[8:]) }
func (f frame) time() protocol.Instant { return protocol.Instant(order.Uint64(f[16:])) }
func (f frame) extraAt() uint64        { return order.Uint64(f[24:]) }
func (f frame) extraSize() int         { return int(order.Uint32(f[32:])) }
func (f frame) extraSum() uint32       { return order.Uint32(f[36:]) }

func frameSize(data, extra int) int { return headerSize + data + min(extra, 1)*sha256.Size }

// dataSize is that of a block's frame.
func (b *Block) dataSize() int {
	if b.Lender == nil {
		return len(b.Data)
	}
	return 4 + loanSize*len(b.Loans) + len(b.Data)
}

func (b *Block) frameSize() int { return frameSize(b.dataSize(), len(b.Extra)) }

func appendFrame(to []byte, b *Block, extraAt uint64) []byte {
	start := len(to)
	to = order.AppendUint32(order.AppendUint32(to, 0), uint32(b.dataSize()))
	to = order.AppendUint64(order.AppendUint64(order.AppendUint64(to, b.Number), uint64(b.Time)), extraAt)
	to = order.AppendUint32(order.AppendUint32(to, uint32(len(b.Extra))), checksum(b.Extra))
	if b.Lender != nil {
		order.PutUint32(to[start+4:], uint32(b.dataSize())|withLoans)
		to = appendLoans(to, b.Loans)
	}
	to = append(to, b.Data...)
	if len(b.Extra) > 0 {
		digest := sha256.Sum256(b.Extra)
		to = append(to, digest[:]...)
	}
	order.PutUint32(to[start:], checksum(to[start+4:]))
	return to
}

// chain extends a digest by a frame, which may be in pieces.
func chain(digest protocol.Hash, pieces ...[]byte) protocol.Hash {
	h := sha256.New()
	h.Write(digest[:])
	for _, piece := range pieces {
		h.Write(piece)
	}
	return protocol.Hash(h.Sum(digest[:0]))
}

// readFrame fills in all of a block but its extra, and uses its room again. The body is the rest of the frame.
func (f *file) readFrame(at uint64, b *Block) (header frame, body []byte, err error) {
	header = make(frame, headerSize)
	if err := f.read(header, at); err != nil {
		return nil, nil, err
	}
	size := frameSize(header.dataSize(), header.extraSize())
	if at+uint64(size) > f.Size {
		return nil, nil, damaged(f.path, fmt.Sprint("has a bad length at byte ", at))
	}
	body = resize(b.Data, size-headerSize)
	if err := f.read(body, at+headerSize); err != nil {
		return nil, nil, err
	}
	if crc32.Update(checksum(header[4:]), castagnoli, body) != header.sum() || header.number() == 0 {
		return nil, nil, damaged(f.path, fmt.Sprint("fails its checksum at byte ", at))
	}
	*b = Block{Number: header.number(), Time: header.time(), Data: body[:header.dataSize()], Extra: b.Extra[:0], Loans: b.Loans[:0]}
	if header.hasLoans() && !b.takeLoans() {
		return nil, nil, damaged(f.path, fmt.Sprint("has a bad length at byte ", at))
	}
	return header, body, nil
}

func (d folder) readExtra(f *file, header frame, b *Block) (err error) {
	if header.extraSize() == 0 {
		return nil
	}
	name := f.name(extraSuffix)
	if f.extra == nil {
		if f.extra, err = d.openFile(name); err != nil {
			return err
		}
	}
	b.Extra = resize(b.Extra, header.extraSize())
	if err = readAt(f.extra, d.path(name), b.Extra, header.extraAt()); err == nil && checksum(b.Extra) != header.extraSum() {
		err = damaged(d.path(name), fmt.Sprint("fails its checksum at byte ", header.extraAt()))
	}
	return err
}

func resize(room []byte, size int) []byte { return slices.Grow(room[:0], size)[:size] }

// scan reads every frame, and checks them against the digest.
func (f *file) scan(each func(at uint64, header frame, body []byte, b *Block) error) error {
	var b Block
	digest := f.Previous
	for at := uint64(0); at < f.Size; {
		header, body, err := f.readFrame(at, &b)
		if err == nil {
			err = each(at, header, body, &b)
		}
		if err != nil {
			return err
		}
		digest, at = chain(digest, header, body), at+uint64(len(header)+len(body))
	}
	if digest != f.Digest {
		return damaged(f.path, "does not match its digest")
	}
	return nil
}
