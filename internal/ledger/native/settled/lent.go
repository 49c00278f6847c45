package settled

import (
	"encoding/binary"
	"slices"

	"example.com/relay/internal/ledger/native/flat"
	"example.com/relay/internal/storage/segment"
	"example.com/relay/protocol"
)

// While a ledger is busy, its log's file is kept, and a record says only which commands in it made the escrow and settled it.
// So a payment's bytes are written once. See journal/write-once.md.

const (
	// loanWindow is how far apart those two commands may be. A walk then finds both among the entries that it has read lately.
	loanWindow = 16 << 20
	// Entries stay in memory up to mostEntryBytes, and past a flush up to leastEntryBytes. The log bypasses the system's cache.
	mostEntryBytes, leastEntryBytes = 2 * loanWindow, 8 << 20
	indexBytes                      = 64 << 10 // About what reading an entry adds to that.
)

// An Origin is where the log has a command, or one item of a command. The zero value is nowhere.
type Origin struct {
	entry         *lentEntry
	command, item uint32
}

// A lentEntry is the commands of one entry, as part of a file.
type lentEntry struct {
	segment.Loan
	lender *segment.Lender
	block  uint64 // The last that refers to it, by the builder's count,
	number int    // and its place among that one's loans.
}

// Borrow names the file that has the next entries, or with no path says that it will not be kept.
func (s *Records) Borrow(path string) {
	s.endBlock()
	if s.open.Lender, s.applying = nil, nil; path != "" {
		var err error
		s.open.Lender, err = s.log.Borrow(path)
		s.check(err)
	}
}

// Borrowing reports whether records may refer to the log. A copy ends that.
func (s *Records) Borrowing() bool { return s.open.Lender != nil }

// Outgrown reports whether the log should go on to another file, so that the open segment can end.
func (s *Records) Outgrown() bool {
	return s.applying != nil && s.log.Full(s.open.Lender, s.applying.At+uint64(s.applying.Size))
}

// Recorded is about how many bytes of commands have made records, whether or not those refer to them.
func (s *Records) Recorded() int { return s.recorded }

// Applying says where that file has the flat.Contents whose commands come next. They must never change.
func (s *Records) Applying(at uint64, contents []byte) {
	s.applying = &lentEntry{Loan: segment.LoanOf(at, contents), lender: s.open.Lender}
	s.entries.add(s.applying.Loan, contents)
}

// Origin returns that of a command among those, by its number, and of the item in a Receive.
func (s *Records) Origin(command uint32, item int) Origin {
	if s.applying == nil || command == 0 {
		return Origin{}
	}
	return Origin{s.applying, command, uint32(item)}
}

// Reaches reports whether a record can now refer to an origin.
func (s *Records) Reaches(o Origin) bool {
	return o.entry != nil && s.applying != nil && o.entry.lender == s.open.Lender && s.applying.At-o.entry.At < loanWindow
}

// AddFrom is AddOf for an escrow that is just as one command made it. If it has proofs, they are just as another has them.
func (s *Records) AddFrom(payment protocol.PaymentID, e *protocol.Escrow, made, proven Origin) {
	if !s.Reaches(made) || (e.Acceptance != nil || e.Certificate != nil) && !s.Reaches(proven) {
		s.AddOf(payment, e)
		return
	}
	s.beforeAdding(e)
	s.open.addLent(payment, e, made, proven)
}

// addLent writes the key of the escrow's ID, when it was prepared, and its origins.
func (b *builder) addLent(payment protocol.PaymentID, e *protocol.Escrow, made, proven Origin) {
	f := flagsOf(e)&(stateBits|inscription|claimed) | lent
	f.set(proofIsLent, e.Acceptance != nil || e.Certificate != nil)
	start := b.begin(payment, e, f)
	to := binary.AppendVarint(append(b.Data, e.ID[:keySize]...), int64(e.SettledAt-e.PreparedAt))
	if to = b.appendOrigin(to, made); e.State == protocol.Voided {
		to = binary.AppendUvarint(to, uint64(made.item))
	}
	if f.any(proofIsLent) {
		to = b.appendOrigin(to, proven)
	}
	b.Data, to[0] = to, lentVersion
	b.lentBytes += sizeOf(e)
	b.paths.of, b.payments = append(b.paths.of, nil), append(b.payments[:len(b.entries)-1], protocol.PaymentID{})
	b.setSize(start)
}

const keySize = 8

// sizeOf is about what an escrow and its proofs take, in a block or in the log.
func sizeOf(e *protocol.Escrow) int {
	const rest = 200
	return rest + len(e.Note) + e.Route.Size()
}

func (b *builder) appendOrigin(to []byte, o Origin) []byte {
	if e := o.entry; e.block != b.finished+1 {
		e.block, e.number, b.Loans = b.finished+1, len(b.Loans), append(b.Loans, e.Loan)
	}
	return binary.AppendUvarint(binary.AppendUvarint(to, uint64(o.entry.number)), uint64(o.command))
}

// A reference is an Origin as a block has it.
type reference struct{ loan, command uint64 }

// lentBody is what addLent wrote.
type lentBody struct {
	key          uint64
	held         protocol.Instant
	made, proven reference
	item         uint64
}

func (b *block) lentBody(e *entry) (body lentBody, ok bool) {
	r := b.reader(place(e.body<<2 | inKept))
	if key := r.take(keySize); key != nil {
		body.key = segment.Key(key)
	}
	body.held, body.made = protocol.Instant(r.int()), reference{r.uint(), r.uint()}
	if protocol.State(e.flags&stateBits) == protocol.Voided {
		body.item = r.uint()
	}
	if e.flags.any(proofIsLent) {
		body.proven = reference{r.uint(), r.uint()}
	}
	return body, !r.bad
}

// decodeLent copies all that it takes from the log. Unless asked, it leaves out the acceptance, which takes another entry.
func (s *Records) decodeLent(b *block, i int, into *Record, acceptance bool) error {
	entry, e := &b.entries[i], &into.Escrow
	body, ok := b.lentBody(entry)
	c, err := s.command(b, body.made)
	if err != nil {
		return err
	}
	switch m := c.Body.(type) {
	case *protocol.Prepare:
		e.Prepare = *m
	case *protocol.Transfer:
		e.Prepare = protocol.Prepare{Slot: m.Slot, Payee: m.Payee, Amount: m.Amount, Note: m.Note}
	case *protocol.Void:
		e.Prepare = protocol.Prepare{Slot: m.Slot, Note: m.Note}
	case *protocol.Receive:
		if body.item < uint64(len(m.Records)) {
			e.Prepare = protocol.Prepare{Slot: m.Records[body.item].Slot, Note: m.Records[body.item].Note}
		}
	}
	if e.ID = e.On(b.ledger); !ok || segment.Key(e.ID[:]) != body.key {
		return ErrMalformed
	}
	detach(&e.Prepare)
	e.State, e.Cursor, e.PreparedAt, e.SettledAt, into.entry = protocol.State(entry.flags&stateBits), entry.cursor, entry.at-body.held, entry.at, i
	if !entry.flags.any(proofIsLent) || !acceptance {
		return nil
	}
	seal, leaf, err := s.proofs(b, i, body.proven, &e.Terms)
	if seal != nil {
		into.proof = inLog
	}
	if a := leaf.Acceptance; a != nil {
		e.Acceptance = &protocol.Proof{Path: append([]protocol.Hash(nil), a.Path...), Signature: a.Signature}
	}
	return err
}

// inLog is the place of a certificate that a command has.
const inLog place = withTail

// detach gives a Prepare bytes of its own, in one piece.
func detach(p *protocol.Prepare) {
	room := make([]byte, 0, len(p.Note)+p.Route.Size())
	own := func(data []byte) []byte {
		if len(data) == 0 {
			return nil
		}
		data = append(room, data...)
		room = data[len(data):]
		return slices.Clip(data)
	}
	p.Note, p.Route.Stub, p.Route.Letters = own(p.Note), own(p.Route.Stub), append([][]byte(nil), p.Route.Letters...)
	for i, letter := range p.Route.Letters {
		p.Route.Letters[i] = own(letter)
	}
	if p.Rider != nil {
		p.Rider = new(*p.Rider)
	}
}

// proofs returns what a command has of an escrow's, which is valid until the next read. A claim has no seal.
func (s *Records) proofs(b *block, record int, at reference, terms *protocol.Terms) (*protocol.Seal, protocol.Leaf, error) {
	c, index, err := s.indexed(b, at)
	if err == nil && index.Lacks() {
		err = s.supply(b, record, at, c.Batch, index)
	}
	if err != nil {
		return nil, protocol.Leaf{}, err
	}
	switch m := c.Body.(type) {
	case *protocol.Claim:
		return nil, protocol.Leaf{Acceptance: &protocol.Proof{Signature: m.Signature}}, nil
	case *protocol.Verdicts:
		payment := terms.ID()
		for i := range m.Leaves { // The book too takes the first.
			if m.Leaves[i].Payment == payment {
				return &m.Seal, m.Leaves[i], nil
			}
		}
	}
	return nil, protocol.Leaf{}, ErrMalformed
}

// supply works out the payments that a batch cites. Its records are in a row, in the order of its leaves, and one of them is given.
func (s *Records) supply(b *block, record int, at reference, batch *Batch, index *flat.Index) error {
	ofBatch := func(i int) (lentBody, bool) {
		if i < 0 || i >= len(b.entries) || !b.entries[i].flags.any(lent) || !b.entries[i].flags.any(proofIsLent) {
			return lentBody{}, false
		}
		body, ok := b.lentBody(&b.entries[i])
		return body, ok && body.proven == at
	}
	for ok := true; ok; record-- {
		_, ok = ofBatch(record - 1)
	}
	var payments [flat.MaxBatch]protocol.PaymentID
	for i, cursor := range batch.Cursors {
		body, ok := ofBatch(record + 1 + i)
		if !ok || cursor != 0 && body.made.loan == at.loan {
			return ErrMalformed
		}
		if cursor == 0 {
			continue
		}
		c, err := s.command(b, body.made)
		if err != nil {
			return err
		}
		p, ok := c.Body.(*protocol.Prepare)
		if !ok {
			return ErrMalformed
		}
		payments[i] = p.Terms.ID()
	}
	if !index.Supply(payments[:]) {
		return ErrMalformed
	}
	return nil
}

func (s *Records) lentCertificate(b *block, r *Record) (*protocol.Certificate, error) {
	if r.entry >= len(b.entries) {
		return nil, ErrMalformed
	}
	body, _ := b.lentBody(&b.entries[r.entry])
	seal, leaf, err := s.proofs(b, r.entry, body.proven, &r.Terms)
	if seal == nil {
		return nil, err
	}
	c := &protocol.Certificate{Seal: *seal, Path: append([]protocol.Hash(nil), leaf.Path...)}
	c.Seal.Votes = append([]protocol.Vote(nil), seal.Votes...)
	for i, v := range seal.Votes {
		c.Seal.Votes[i].Path = append([]protocol.Hash(nil), v.Path...)
	}
	return c, nil
}

// command returns one that is valid until the next read.
func (s *Records) command(b *block, at reference) (*flat.Command, error) {
	c, _, err := s.indexed(b, at)
	return c, err
}

// indexed also returns the index that has it.
func (s *Records) indexed(b *block, at reference) (*flat.Command, *flat.Index, error) {
	if at.loan >= uint64(len(b.Loans)) {
		return nil, nil, ErrMalformed
	}
	e, err := s.entry(b, b.Loans[at.loan])
	if err != nil {
		return nil, nil, err
	}
	if e.index == nil {
		e.index, s.entries.bytes = flat.NewIndex(flat.ContentsOf(e.data)), s.entries.bytes+indexBytes
		s.entries.trim(mostEntryBytes)
	}
	if c := e.index.Command(uint32(at.command)); c != nil {
		return c, e.index, nil
	}
	return nil, nil, ErrMalformed
}

func (s *Records) entry(b *block, loan segment.Loan) (*readEntry, error) {
	if e := s.entries.by[loan]; e != nil {
		return e, nil
	}
	data, err := s.log.ReadLoan(&b.Block, loan)
	if err != nil {
		return nil, err
	}
	s.loaded, s.fetched = s.loaded+len(data), s.fetched+len(data)
	return s.entries.add(loan, data), nil
}

// readEntries are those that were applied or read lately.
type readEntries struct {
	by    map[segment.Loan]*readEntry
	order []segment.Loan
	bytes int
}

type readEntry struct {
	data  []byte
	index *flat.Index // Nil until a record needs it.
}

// entryOverhead is about what one takes beside its data.
const entryOverhead = 256

func (c *readEntries) add(loan segment.Loan, data []byte) *readEntry {
	if c.trim(mostEntryBytes); c.by == nil {
		c.by = map[segment.Loan]*readEntry{}
	}
	if c.by[loan] == nil {
		c.by[loan], c.order, c.bytes = &readEntry{data: data}, append(c.order, loan), c.bytes+len(data)+entryOverhead
	}
	return c.by[loan]
}

// trim forgets the oldest, until so many bytes are left.
func (c *readEntries) trim(bytes int) {
	for ; c.bytes > bytes; c.order = c.order[1:] {
		e := c.by[c.order[0]]
		if c.bytes -= len(e.data) + entryOverhead; e.index != nil {
			c.bytes -= indexBytes
		}
		delete(c.by, c.order[0])
	}
}
