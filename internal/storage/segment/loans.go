package segment

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/storage/files"
)

// A block may refer to bytes that are durable in another file already. Its segment then gives that file a second name, and keeps it
// for as long as its own. A segment has one such file at most, and then has it from its first block on.

// A Lender is a file to which bytes are only added. It must have its path until the next flush, and stop growing soon after its last block.
type Lender struct {
	Path string // Empty if the log writes the file itself.
	file vfs.File
}

// A Loan is some bytes of a Lender. Their digest is in the frame, and so in the segment's own.
type Loan struct {
	At        uint64
	Size, Sum uint32
	Digest    [16]byte
}

const loanSize = 32

// LoanOf describes the bytes that a lender has at an offset.
func LoanOf(at uint64, data []byte) Loan {
	digest := sha256.Sum256(data)
	return Loan{at, uint32(len(data)), checksum(data), [16]byte(digest[:])}
}

// appendLoans writes how many there are, and then each.
func appendLoans(to []byte, loans []Loan) []byte {
	to = order.AppendUint32(to, uint32(len(loans)))
	for _, l := range loans {
		to = append(order.AppendUint32(order.AppendUint32(order.AppendUint64(to, l.At), l.Size), l.Sum), l.Digest[:]...)
	}
	return to
}

// takeLoans moves them from the start of a block's data, and reports whether they were there.
func (b *Block) takeLoans() bool {
	if len(b.Data) < 4 || uint64(order.Uint32(b.Data)) > uint64(len(b.Data)-4)/loanSize {
		return false
	}
	end := 4 + loanSize*int(order.Uint32(b.Data))
	for l := range slices.Chunk(b.Data[4:end], loanSize) {
		b.Loans = append(b.Loans, Loan{order.Uint64(l), order.Uint32(l[8:]), order.Uint32(l[12:]), [16]byte(l[16:])})
	}
	b.Data = b.Data[end:]
	return true
}

// Borrow opens a lender, for the blocks that are added next. Those end a segment only when there is another, or none.
func (l *Log) Borrow(path string) (*Lender, error) {
	f, err := l.disk.Open(path, vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.closeUnused()
	l.unused = &Lender{path, f}
	return l.unused, nil
}

// Collect is Borrow for blocks that bring the bytes of their loans, as those of a copy do.
func (l *Log) Collect() *Lender {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.closeUnused()
	l.unused = new(Lender)
	return l.unused
}

// Takes reports whether the next block may have a lender.
func (l *Log) Takes(lender *Lender) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return lender != nil && (lender == l.unused || lender == l.open().lender)
}

// closeUnused closes a lender that no segment has taken.
func (l *Log) closeUnused() {
	if l.unused != nil {
		closeAll(&l.unused.file)
	}
	l.unused = nil
}

// CanBorrow reports whether a file can be given a name in the log's folder. It is run as a flush's job is.
func (l *Log) CanBorrow(path string) bool {
	probe := l.path("link" + newSuffix)
	_ = l.disk.Remove(probe) // A crash may have left it.
	return l.disk.Link(path, probe) == nil && l.disk.Remove(probe) == nil
}

// lentRatio is how many times larger than the limit a lender should grow.
const lentRatio = 2

// Full reports whether the open segment would have ended by now, but for its lender, which has so many bytes.
func (l *Log) Full(lender *Lender, size uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	p := l.open()
	return size >= lentRatio*l.limits.Bytes || p.lender == lender && (l.filled(p) || p.Latest.Sub(p.Earliest) >= l.limits.Span)
}

// ReadLoan returns the bytes of one of a block's, or of a block with that lender that has yet to be added.
func (l *Log) ReadLoan(b *Block, loan Loan) ([]byte, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if b.Lender != nil && b.Lender == l.unused {
		return readLoan(b.Lender.file, b.Lender.Path, loan)
	}
	for _, p := range l.parts {
		for i := 0; p.collects() && i < len(p.unwritten); i++ {
			if u := &p.unwritten[i]; slices.Contains(u.Loans, loan) && u.Brings[slices.Index(u.Loans, loan)] != nil {
				return u.Brings[slices.Index(u.Loans, loan)], nil
			}
		}
	}
	f := &l.open().file
	if b.Number != 0 {
		var err error
		if f, _, _, err = l.locate(b.Number, false); err != nil {
			return nil, err
		}
	}
	return l.readLoan(f, loan)
}

func (d folder) readLoan(f *file, loan Loan) ([]byte, error) {
	if err := d.openEntries(f); err != nil {
		return nil, err
	}
	return readLoan(f.entries, d.path(f.name(entriesSuffix)), loan)
}

func (d folder) openEntries(f *file) (err error) {
	if f.entries == nil {
		f.entries, err = d.openFile(f.name(entriesSuffix), vfs.RandomReadsOption)
	}
	return err
}

func readLoan(from vfs.File, path string, loan Loan) ([]byte, error) {
	data := make([]byte, loan.Size)
	if err := readAt(from, path, data, loan.At); err != nil {
		return nil, err
	}
	if checksum(data) != loan.Sum {
		return nil, damaged(path, fmt.Sprint("fails its checksum at byte ", loan.At))
	}
	return data, nil
}

// borrows reports whether a segment has a lender's file.
func (f *file) borrows() (bool, error) {
	if f.Size == 0 {
		return false, nil
	}
	header := make(frame, headerSize)
	err := f.read(header, 0)
	return header.hasLoans(), err
}

// link gives a part's lender its name, and checks that the path still led to that file.
func (l *Log) link(b *batch) error {
	p, name := b.part, b.summary.name(entriesSuffix)
	if p.lender == nil || p.linked || p.collects() {
		return nil
	}
	if err := l.disk.Link(p.lender.Path, l.path(name)); err != nil {
		return err
	}
	p.linked = true
	if i := slices.IndexFunc(b.blocks, func(b Block) bool { return len(b.Loans) > 0 }); i >= 0 {
		f := file{footer: footer{Summary: b.summary}}
		defer f.close()
		if _, err := l.readLoan(&f, b.blocks[i].Loans[0]); err != nil {
			return err
		}
	}
	return files.SyncDir(l.disk, l.dir)
}

func (p *part) collects() bool { return p.lender != nil && p.lender.Path == "" }

// writeLoans makes durable what a batch's blocks bring.
func (l *Log) writeLoans(b *batch) (err error) {
	if !slices.ContainsFunc(b.blocks, func(b Block) bool { return len(b.Brings) > 0 }) {
		return nil
	}
	f, err := l.disk.OpenReadWrite(l.path(b.summary.name(entriesSuffix)), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	t := trickle{file: f}
	for _, block := range b.blocks {
		for i, data := range block.Brings {
			if data == nil {
				continue
			}
			if _, err := f.WriteAt(data, int64(block.Loans[i].At)); err != nil {
				return err
			}
			if err := t.reached(block.Loans[i].At); err != nil {
				return err
			}
		}
	}
	return errors.Join(f.SyncData(), files.SyncDir(l.disk, l.dir))
}

// soundLoans are those of a segment that have been checked, so that each is read once.
type soundLoans map[Loan]bool

func (sound soundLoans) check(d folder, f *file, b *Block) error {
	for _, loan := range b.Loans {
		if sound[loan] {
			continue
		}
		data, err := d.readLoan(f, loan)
		if err != nil {
			return err
		}
		if LoanOf(loan.At, data) != loan {
			return damaged(d.path(f.name(entriesSuffix)), fmt.Sprint("does not match its digest at byte ", loan.At))
		}
		sound[loan] = true
	}
	return nil
}
