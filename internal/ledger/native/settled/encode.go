package settled

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"example.com/relay/internal/ledger/native/flat"
	"example.com/relay/internal/storage/segment"
	"example.com/relay/protocol"
)

// A larger block shares more, and costs more to read for one record.
const (
	blockRecords = 256
	blockBytes   = 128 << 10
	blockSpan    = time.Minute
)

// A builder encodes records as they come. Its block can be read meanwhile.
type builder struct {
	block
	// A clash in one of these tables only loses a saving.
	literals [1 << 9]written      // By a hash of the end of each.
	names    [1 << 8]name         // These outlast a block.
	keys     [1 << 13 / 64]uint64 // A bit for each key.
	listed   [1 << 9]uint16       // Where some key is among the block's, so that a busy account is mostly listed once.

	seal      protocol.Seal        // The last,
	sealAt    place                // and where that is.
	signature protocol.Signature   // Of the last acceptance that was in no batch.
	payments  []protocol.PaymentID // Of each record that has a path.
	lentBytes int                  // What its records would add, were they whole.
	finished  uint64               // How many blocks it has made.
}

// A written is a literal that later strings may refer to.
type written struct {
	at place
	span
	end uint32 // Its last bytes, which spare most strings a look at the rest.
}

type name struct {
	text string
	key  uint64 // Of its account.
	at   place  // Zero unless this block has it.
	span
}

// full reports whether the block must end before a record, which may begin a batch.
func (b *builder) full(now protocol.Instant, batch *Batch) bool {
	more := 1
	if batch != nil {
		more = batch.Len
	}
	return len(b.entries) > 0 && !b.inBatch(len(b.entries)) &&
		(len(b.entries)+more > blockRecords || len(b.Data)+len(b.Extra)+b.lentBytes >= blockBytes || now.Sub(b.entries[0].at).Abs() >= blockSpan)
}

func (b *builder) finish() segment.Block {
	b.Data = append(b.Data, make([]byte, sizeBytes)...) // An empty record ends them.
	b.writeGroups()
	done := segment.Block{Number: b.last().cursor, Time: b.Time, Keys: b.Keys, Data: withMarks(b.last().cursor, b.marks, b.Data), Extra: bytes.Clone(b.Extra), Loans: slices.Clone(b.Loans), Lender: b.Lender}
	b.Block, b.entries, b.sealAt = segment.Block{Keys: b.Keys[:0], Data: b.Data[:0], Extra: b.Extra[:0], Loans: b.Loans[:0], Lender: b.Lender}, b.entries[:0], 0
	b.marks, b.lentBytes, b.finished = b.marks[:0], 0, b.finished+1
	clear(b.literals[:])
	clear(b.keys[:])
	for i := range b.names {
		b.names[i].at = 0
	}
	return done
}

func (b *builder) mayHave(key uint64) bool {
	return b.keys[key>>6%uint64(len(b.keys))]>>(key%64)&1 != 0 && slices.Contains(b.Keys, key)
}

func (b *builder) add(payment protocol.PaymentID, batch *Batch, e *protocol.Escrow) {
	f, sameSeal := flagsOf(e), b.inBatch(len(b.entries))
	start := b.begin(payment, e, f)
	b.body(e, f, sameSeal)
	b.keepPath(payment, batch, e)
	b.setSize(start)
}

// begin writes a record's mark and its entry, and lists its keys. It returns where to count its size from.
func (b *builder) begin(payment protocol.PaymentID, e *protocol.Escrow, f flags) (start int) {
	b.marks = markOf(b.ledger, payment, e).appendTo(b.marks)
	before, to := b.last(), b.Data
	if len(b.entries) == 0 {
		to = append(binary.AppendUvarint(append(to, version), uint64(len(b.ledger))), b.ledger...)
	}
	to = append(to, make([]byte, sizeBytes)...)
	start = len(to)
	to = binary.AppendVarint(binary.AppendUvarint(to, e.Cursor-before.cursor), int64(e.SettledAt-before.at))
	b.Data = append(binary.AppendUvarint(to, uint64(f)), tagOf(e.ID))
	payer, payerKey := b.name(e.Payer)
	payee, payeeKey := b.name(e.Payee)
	b.entries = append(b.entries, entry{e.Cursor, e.SettledAt, payer, payee, uint32(len(b.Data)), f, tagOf(e.ID)})
	b.Time = max(b.Time, e.SettledAt)
	var room [4]uint64
	for _, key := range b.entries[len(b.entries)-1].appendKeys(room[:0], segment.Key(e.ID[:]), payerKey, payeeKey) {
		if at := &b.listed[key%uint64(len(b.listed))]; int(*at) >= len(b.Keys) || b.Keys[*at] != key {
			*at, b.Keys = uint16(len(b.Keys)), append(b.Keys, key)
		}
		b.keys[key>>6%uint64(len(b.keys))] |= 1 << (key % 64)
	}
	return start
}

var keyOfNoName = selection{}.key()

// name writes a party's, and returns where its text is, and its key.
func (b *builder) name(text string) (span, uint64) {
	if text == "" {
		b.Data = append(b.Data, literal)
		return span{}, keyOfNoName
	}
	n := &b.names[xxhash.Sum64String(text)%uint64(len(b.names))]
	if n.text != text {
		*n = name{text: text, key: selection{account: text}.key()}
	}
	if n.at != 0 {
		b.Data = binary.AppendUvarint(b.Data, uint64(n.at))
	} else {
		n.at = place(len(b.Data))<<2 | inKept
		b.Data = append(binary.AppendUvarint(b.Data, uint64(len(text))<<2+literal), text...)
		n.span = span{uint32(len(b.Data) - len(text)), uint32(len(b.Data))}
	}
	return n.span, n.key
}

// sizeBytes is the length of the number before each record.
const sizeBytes = 3

// setSize fills in such a number, for all that has been written since.
func (b *builder) setSize(start int) {
	size := len(b.Data) - start
	copy(b.Data[start-sizeBytes:], []byte{byte(size), byte(size >> 8), byte(size >> 16)})
}

// A writer appends to one column. Each of its methods has a twin in reader.
type writer struct {
	*builder
	to     *[]byte
	column place
}

// body writes the rest of a record. Its seal may be known to be the last.
func (b *builder) body(e *protocol.Escrow, f flags, sameSeal bool) {
	w := writer{b, &b.Data, inKept}
	to := appendInstant(append(b.Data, e.Key[:]...), e.Time, e.SettledAt)
	b.Data = binary.AppendUvarint(binary.AppendUvarint(to, uint64(e.Attempt)), uint64(e.Amount))
	if t := &e.Terms; f.any(hasTerms) {
		prompt := uint64(0)
		if t.Prompt {
			prompt = 1
		}
		w.uint(uint64(t.Receiver.Kind)<<3 | uint64(t.Mode)<<1 | prompt)
		w.hash((*protocol.Hash)(&t.Committee))
		w.hash((*protocol.Hash)(&t.Receiver.Value))
		to = appendHash(appendHash(appendHash(b.Data, &t.Details), &t.Parties), &t.Consents)
		to = appendInstant(appendInstant(appendInstant(to, t.Deadline, e.SettledAt), e.Expiry, e.SettledAt), e.PreparedAt, e.SettledAt)
		b.Data = binary.AppendUvarint(to, e.Sender)
	}
	if f.any(hasRider) {
		b.Data = appendHash(binary.AppendUvarint(b.Data, uint64(e.Rider.Fee)), (*protocol.Hash)(&e.Rider.Returns))
	}
	if f.any(accepted) {
		w.shared(e.Acceptance.Signature[:])
	}
	if f.any(hasEvidence) {
		w.uint(uint64(len(w.Extra)))
	}
	in := func(evidence flags) writer {
		if f.any(evidence) {
			return writer{b, &b.Extra, inEvidence}
		}
		return w
	}
	route := in(routeIsEvidence)
	route.shared([]byte(e.Route.Origin))
	to = binary.AppendUvarint(*route.to, uint64(len(e.Route.Letters)))
	for _, letter := range e.Route.Letters {
		to = appendLiteral(to, letter)
	}
	*route.to = to
	if f.any(hasStub) {
		end := max(len(e.Route.Stub)-len(protocol.Signature{}), 0) // Of the receiver's grant.
		b.Extra = appendLiteral(b.Extra, e.Route.Stub[:end])
		in(hasStub).shared(e.Route.Stub[end:])
	}
	if f.any(noteIsEvidence) { // A trail is all ciphertext.
		b.Extra = appendLiteral(b.Extra, e.Note)
	} else {
		w.shared(e.Note)
	}
	if f.any(sealed) {
		in(sealIsEvidence).certificate(e.Certificate, f, sameSeal)
	}
}

func (w writer) certificate(c *protocol.Certificate, f flags, same bool) {
	if !f.any(samePath) {
		w.path(c.Path)
	}
	s, last := &c.Seal, &w.seal
	if w.reaches(w.sealAt) && (same || s.Equal(last)) {
		w.uint(uint64(w.sealAt))
		return
	}
	w.uint(0)
	w.sealAt = w.here()
	*last = protocol.Seal{Committee: s.Committee, Fast: s.Fast, Epoch: s.Epoch, Height: s.Height, Votes: slices.Grow(last.Votes[:0], len(s.Votes))[:len(s.Votes)]}
	fast := uint64(0)
	if s.Fast {
		fast = 1
	}
	w.hash((*protocol.Hash)(&s.Committee))
	w.hash(&s.Epoch)
	w.uint(s.Height)
	w.uint(uint64(len(s.Votes))<<1 | fast)
	for i := range s.Votes {
		v := &s.Votes[i]
		w.uint(uint64(v.Member))
		w.path(v.Path)
		w.shared(v.Signature[:])
		last.Votes[i] = protocol.Vote{Member: v.Member, Path: append(last.Votes[i].Path[:0], v.Path...), Signature: v.Signature}
	}
}

func (w writer) uint(n uint64) { *w.to = binary.AppendUvarint(*w.to, n) }

// appendInstant adds a time as its difference from another. Zero, which is common, changes places with that other.
func appendInstant(to []byte, t, from protocol.Instant) []byte {
	return binary.AppendVarint(to, int64(swap(t, from)-from))
}

func swap(t, from protocol.Instant) protocol.Instant {
	if t == 0 || t == from {
		return from - t
	}
	return t
}

func (w writer) here() place { return place(len(*w.to))<<2 | w.column }

// reaches reports whether a place may be referred to. What is kept must outlast the evidence.
func (w writer) reaches(p place) bool { return p != 0 && p&3 <= w.column }

func (w writer) path(path []protocol.Hash) {
	w.uint(uint64(len(path)))
	for i := range path {
		w.shared(path[i][:])
	}
}

func (w writer) hash(h *protocol.Hash) {
	if *h == (protocol.Hash{}) {
		w.uint(literal)
	} else {
		w.shared(h[:])
	}
}

// appendHash is for one that no other record is likely to have.
func appendHash(to []byte, h *protocol.Hash) []byte {
	if *h == (protocol.Hash{}) {
		return append(to, literal)
	}
	return appendLiteral(to, h[:])
}

func appendLiteral(to, data []byte) []byte {
	return append(binary.AppendUvarint(to, uint64(len(data))<<2+literal), data...)
}

// shared writes a string, or refers to an earlier one that is the same or ends alike.
func (w writer) shared(data []byte) {
	if len(data) < 8 { // A reference would save little.
		*w.to = appendLiteral(*w.to, data)
		return
	}
	last := binary.LittleEndian.Uint64(data[len(data)-8:])
	if len(data) < flat.LeastTail { // Wallets' names all end alike.
		last += binary.LittleEndian.Uint64(data)
	}
	hash := last * 0x9e3779b97f4a7c15
	known, end := &w.literals[hash>>(64-9)], uint32(hash>>16)
	if known.end == end && w.reaches(known.at) {
		earlier := w.Data
		if known.at&3 == inEvidence {
			earlier = w.Extra
		}
		if earlier = earlier[known.from:known.to]; bytes.Equal(earlier, data) {
			w.uint(uint64(known.at))
			return
		}
		if tail := flat.SharedTail(data, earlier); tail >= flat.LeastTail && known.at&3 == inKept {
			head := data[:len(data)-tail]
			*w.to = append(binary.AppendUvarint(*w.to, uint64(len(head))<<2|withTail), head...)
			w.uint(uint64(tail))
			w.uint(uint64(known.to))
			return
		}
	}
	at := w.here()
	*w.to = appendLiteral(*w.to, data)
	*known = written{at, span{uint32(len(*w.to) - len(data)), uint32(len(*w.to))}, end}
}
