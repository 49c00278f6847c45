package settled

import (
	"cmp"
	"errors"

	"example.com/relay/internal/storage/segment"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A replica that is behind is sent its peer's blocks as they are, with the entries that they refer to, and makes the indexes itself. They go into segments of their own,
// out of sight until the checkpoint that follows them is installed. So a copy that is cut short, even by a restart
// of an empty replica, goes on from its last whole segment, with any peer that has the same record there.

// A Reach says what a replica has.
type Reach struct {
	Cursor uint64     // All up to here has happened on it.
	Copied []Landmark // Where some of the segments beyond that end, the last first.
}

func (r *Reach) Code(c *wire.Coder) { c.Fields(&r.Cursor, wire.List(&r.Copied)) }

// A Landmark is a record. Two histories that have parted have no later one in common.
type Landmark struct {
	Cursor uint64
	ID     protocol.EscrowID
	At     protocol.Instant
}

func (l *Landmark) Code(c *wire.Coder) { c.Fields(&l.Cursor, &l.ID, &l.At) }

// A Part is one block of a copy.
type Part struct {
	After          uint64 // The cursor of the record before it.
	Kept, Evidence []byte
	Left           uint64 // Unless zero, there is no block, since the records up to this cursor have left.

	// A block that refers to the log is of a run, whose entries are numbered as they come.
	Run     uint64 // How many blocks that has had, with this one. Zero if there is none.
	Loans   []uint64
	Entries [][]byte
}

// A Run is what the sender of a copy knows of its last one. The zero value is none.
type Run struct {
	segment, blocks uint64
	numbers         map[segment.Loan]uint64
}

// A received is what its reader does.
type received struct {
	lender       *segment.Lender
	loans        []segment.Loan
	blocks, size uint64
}

func (p *Part) Code(c *wire.Coder) {
	c.Fields(&p.After, &p.Kept, &p.Evidence, &p.Left, &p.Run, &p.Loans, &p.Entries)
}

// Reach has a few landmarks, ever further apart, since a peer's checkpoint may be behind the last.
func (s *Records) Reach() Reach {
	reach, ends := Reach{Cursor: s.through}, s.log.Ends(s.through)
	for back := 1; back <= len(ends); back *= 2 {
		var b block
		if _, err := s.log.Read(ends[len(ends)-back], &b.Block); !s.check(err) || len(b.Data) == 0 || !s.check(b.parse()) {
			continue
		}
		if r := s.decode(&b, len(b.entries)-1); r != nil {
			reach.Copied = append(reach.Copied, Landmark{r.Cursor, r.ID, r.SettledAt})
		}
	}
	return reach
}

// Resume returns the cursor after which a copy that goes up to another must begin.
func (s *Records) Resume(reach Reach, through uint64) uint64 {
	for _, l := range reach.Copied {
		if l.Cursor > through {
			continue
		}
		for r := range s.History("", l.Cursor-1, false) {
			if l == (Landmark{r.Cursor, r.ID, r.SettledAt}) {
				return l.Cursor
			}
			break
		}
	}
	return reach.Cursor
}

// PartAfter returns the next part of a copy, and its last cursor. There must be one, and it must have been flushed.
// A damaged segment is left out if all of it is expendable. With no run, its records are whole.
func (s *Records) PartAfter(cursor, expendable uint64, run *Run) (_ Part, last uint64, ok bool) {
	if cursor < s.from {
		return Part{After: cursor, Left: s.from}, s.from, true
	}
	var b block
	_, err := s.log.Read(cursor+1, &b.Block)
	part := Part{After: cursor, Kept: b.Data, Evidence: b.Extra}
	if err == nil {
		err = b.parse()
	}
	if err == nil && run != nil && cursor < b.entries[0].cursor {
		err = s.extend(run, &b, &part)
	}
	for i := 0; i < len(b.Loans) && err == nil && part.Run == 0; i++ {
		_, err = s.entry(&b, b.Loans[i])
	}
	if run != nil && (err != nil || part.Run == 0) {
		*run = Run{}
	}
	if errors.Is(err, segment.ErrDamaged) {
		if ends := s.log.Ends(cursor); len(ends) > 0 && ends[0] <= expendable {
			return Part{After: cursor, Left: ends[0]}, ends[0], true
		}
	}
	if !s.check(err) {
		return Part{}, 0, false
	}
	if cursor < b.entries[0].cursor && (len(b.Loans) == 0 || part.Run > 0) {
		return part, b.Number, true
	}
	rest := &builder{block: block{ledger: b.ledger}}
	for r := range s.History("", cursor, false) {
		r.Certificate = s.Certificate(r)
		if rest.add(protocol.PaymentID{}, nil, &r.Escrow); r.Cursor == b.Number {
			done := rest.finish()
			return Part{After: cursor, Kept: done.Data, Evidence: done.Extra}, b.Number, true
		}
	}
	return Part{}, 0, false
}

// extend adds a block to a run, which is of one segment. It leaves it out if it needs none, or would bring too much.
func (s *Records) extend(run *Run, b *block, part *Part) error {
	if run.segment != b.Segment || run.blocks == 0 {
		*run = Run{segment: b.Segment, numbers: map[segment.Loan]uint64{}}
	}
	size := 0
	for _, loan := range b.Loans {
		if _, sent := run.numbers[loan]; !sent {
			size += int(loan.Size)
		}
	}
	if size > mostEntryBytes || run.blocks+uint64(size) == 0 {
		return nil
	}
	for _, loan := range b.Loans {
		if _, sent := run.numbers[loan]; !sent {
			data, err := s.log.ReadLoan(&b.Block, loan)
			if err != nil {
				return err
			}
			run.numbers[loan], part.Entries = uint64(len(run.numbers)), append(part.Entries, data)
		}
		part.Loans = append(part.Loans, run.numbers[loan])
	}
	run.blocks++
	part.Run = run.blocks
	return nil
}

// Size is about that of its encoding.
func (p *Part) Size() (size int) {
	for _, data := range p.Entries {
		size += len(data)
	}
	return size + len(p.Kept) + len(p.Evidence)
}

// collect gives a part's block its loans, and reports whether the part follows on from those of its run.
func (s *Records) collect(p *Part, b *block) bool {
	r, entries := &s.received, p.Entries
	if p.Run == 1 {
		*r = received{lender: s.log.Collect()}
	}
	if r.blocks++; r.blocks != p.Run || !s.log.Takes(r.lender) {
		return false
	}
	b.Lender, b.Brings = r.lender, make([][]byte, len(p.Loans))
	for i, number := range p.Loans {
		if number == uint64(len(r.loans)) && len(entries) > 0 {
			b.Brings[i], entries = entries[0], entries[1:]
			r.loans, r.size = append(r.loans, segment.LoanOf(r.size, b.Brings[i])), r.size+uint64(len(b.Brings[i]))
		}
		if number >= uint64(len(r.loans)) {
			return false
		}
		b.Loans = append(b.Loans, r.loans[number])
	}
	return true
}

// errOutOfStep refuses a part that does not follow on. The copy must begin again.
var errOutOfStep = errors.New("a copy does not follow on from the records here")

// Receive takes the next parts of a copy that goes up to a cursor. The job writes them, and may be nil unless they are the last.
func (s *Records) Receive(parts []Part, digests []Digests, first, last bool, through uint64) (job func() (End, error), err error) {
	const syncBytes = 8 << 20
	if err := s.receiveKeys(digests, first); err != nil {
		return nil, err
	}
	for _, p := range parts {
		if p.Left != 0 {
			if p.Left <= p.After || !s.goOnFrom(p.After) {
				return nil, errOutOfStep
			}
			s.log.Skip(p.Left)
			continue
		}
		b := block{Block: segment.Block{Data: p.Kept, Extra: p.Evidence}}
		if err := b.index(); err != nil {
			return nil, err
		}
		if b.entries[0].cursor <= p.After || !s.goOnFrom(p.After) || p.Run > 0 && !s.collect(&p, &b) {
			return nil, errOutOfStep
		}
		for _, e := range b.entries {
			b.Number, b.Time = e.cursor, max(b.Time, e.at)
		}
		b.Data = p.Kept // With its marks.
		s.log.Add(b.Block)
	}
	if last && !s.goOnFrom(through) {
		return nil, errOutOfStep
	}
	_, closesKeys := s.keys.log.Unflushed()
	if bytes, closes := s.log.Unflushed(); bytes >= syncBytes || closes || closesKeys || last {
		job = s.flush()
	}
	return job, nil
}

// goOnFrom makes the log end at a cursor, if it can.
func (s *Records) goOnFrom(cursor uint64) bool {
	s.Borrow("")
	if ends := s.log.Ends(max(cursor, 1) - 1); cursor == s.through || cursor > s.through && len(ends) > 0 && ends[0] == cursor {
		s.dropCopy(cursor)
		s.log.Seal()
	}
	return s.log.Last() == cursor
}

func (s *Records) dropCopy(after uint64) { s.check(s.log.Drop(after)) }

// Adopt takes a whole copy as having happened here, once its End is stored.
func (s *Records) Adopt() {
	s.from, s.through, s.keys.own, s.received = s.log.From(), s.log.Last(), s.keys.log.Last(), received{}
}

// FolderOf gives a volume's blocks as a copy would have them, but for their evidence.
func FolderOf(volume *segment.Log) segment.Folder {
	var f Failure
	s := InVolume(volume, &f)
	return func(after uint64) ([]byte, uint64, error) {
		part, last, ok := s.PartAfter(after, 0, nil)
		if !ok || part.Left != 0 {
			return nil, 0, cmp.Or(f.Err(), ErrMalformed)
		}
		return part.Kept, last, f.Err()
	}
}
