package settled

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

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
	literals  [1 << 12]place       // Where some string was written, by a hash of its end. A clash only loses a saving.
	keys      [1 << 13 / 64]uint64 // A bit for each key.
	listed    [1 << 9]uint16       // Where some key is among the block's, so that a busy account is mostly listed once.
	seal      protocol.Seal        // The last,
	sealAt    place                // and where that is.
	signature protocol.Signature   // Of the last acceptance.
	payments  []protocol.PaymentID // Of each record that has a path.
}

func (b *builder) full(now protocol.Instant) bool {
	return len(b.entries) > 0 && (len(b.entries) >= blockRecords || len(b.Data)+len(b.Extra) >= blockBytes || now.Sub(b.entries[0].at).Abs() >= blockSpan)
}

func (b *builder) finish() segment.Block {
	b.Data = append(b.Data, make([]byte, sizeBytes)...) // An empty record ends them.
	b.writeGroups()
	done := segment.Block{Number: b.last().cursor, Time: b.Time, Keys: b.Keys, Data: bytes.Clone(b.Data), Extra: bytes.Clone(b.Extra)}
	b.Block, b.entries, b.sealAt = segment.Block{Keys: b.Keys[:0], Data: b.Data[:0], Extra: b.Extra[:0]}, b.entries[:0], 0
	clear(b.literals[:])
	clear(b.keys[:])
	return done
}

func (b *builder) mayHave(key uint64) bool {
	return b.keys[key>>6%uint64(len(b.keys))]>>(key%64)&1 != 0
}

func (b *builder) add(payment protocol.PaymentID, e *protocol.Escrow) {
	w, before, f := writer{b, &b.Data, inKept}, b.last(), flagsOf(e)
	if len(b.entries) == 0 {
		b.Data = append(binary.AppendUvarint(append(b.Data, version), uint64(len(b.ledger))), b.ledger...)
	}
	b.Data = append(b.Data, make([]byte, sizeBytes)...)
	start := len(b.Data)
	w.uint(e.Cursor - before.cursor)
	w.int(int64(e.SettledAt - before.at))
	w.uint(uint64(f))
	b.Data = append(b.Data, tagOf(e.ID))
	payer := w.name(e.Payer)
	payee := w.name(e.Payee)
	b.entries = append(b.entries, entry{e.Cursor, e.SettledAt, payer, payee, uint32(len(b.Data)), f, tagOf(e.ID)})
	w.body(e, f)
	b.keepPath(payment, e)
	b.setSize(start)

	b.Time = max(b.Time, e.SettledAt)
	b.eachKey(&e.ID, &b.entries[len(b.entries)-1], func(key uint64) {
		if at := &b.listed[key%uint64(len(b.listed))]; int(*at) >= len(b.Keys) || b.Keys[*at] != key {
			*at, b.Keys = uint16(len(b.Keys)), append(b.Keys, key)
		}
		b.keys[key>>6%uint64(len(b.keys))] |= 1 << (key % 64)
	})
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

func (w writer) body(e *protocol.Escrow, f flags) {
	w.Data = append(w.Data, e.Key[:]...)
	w.instant(e.Time, e.SettledAt)
	w.uint(uint64(e.Attempt))
	w.uint(uint64(e.Amount))
	if t := &e.Terms; f.any(hasTerms) {
		prompt := uint64(0)
		if t.Prompt {
			prompt = 1
		}
		w.uint(uint64(t.Receiver.Kind)<<3 | uint64(t.Mode)<<1 | prompt)
		w.hash(protocol.Hash(t.Committee))
		w.hash(t.Receiver.Value)
		w.hash(t.Details)
		w.hash(t.Parties)
		w.hash(t.Consents)
		w.instant(t.Deadline, e.SettledAt)
		w.instant(e.Expiry, e.SettledAt)
		w.instant(e.PreparedAt, e.SettledAt)
		w.uint(e.Sender)
	}
	if f.any(hasRider) {
		w.uint(uint64(e.Rider.Fee))
		w.hash(protocol.Hash(e.Rider.Returns))
	}
	if f.any(accepted) {
		w.shared(e.Acceptance.Signature[:])
	}
	if f.any(hasEvidence) {
		w.uint(uint64(len(w.Extra)))
	}
	in := func(evidence flags) writer {
		if f.any(evidence) {
			return writer{w.builder, &w.Extra, inEvidence}
		}
		return w
	}
	route := in(routeIsEvidence)
	route.shared([]byte(e.Route.Origin))
	route.uint(uint64(len(e.Route.Letters)))
	for _, letter := range e.Route.Letters {
		route.literal(letter)
	}
	if f.any(hasStub) {
		end := max(len(e.Route.Stub)-len(protocol.Signature{}), 0) // Of the receiver's grant.
		in(hasStub).literal(e.Route.Stub[:end])
		in(hasStub).shared(e.Route.Stub[end:])
	}
	in(noteIsEvidence).shared(e.Note)
	if f.any(sealed) {
		in(sealIsEvidence).certificate(e.Certificate, f)
	}
}

func (w writer) certificate(c *protocol.Certificate, f flags) {
	if !f.any(samePath) {
		w.path(c.Path)
	}
	s, last := &c.Seal, &w.seal
	sameVote := func(a, b protocol.Vote) bool {
		return a.Signature == b.Signature && a.Member == b.Member && slices.Equal(a.Path, b.Path)
	}
	if w.reaches(w.sealAt) && slices.EqualFunc(s.Votes, last.Votes, sameVote) &&
		s.Committee == last.Committee && s.Fast == last.Fast && s.Epoch == last.Epoch && s.Height == last.Height {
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
	w.hash(protocol.Hash(s.Committee))
	w.hash(s.Epoch)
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

func (w writer) int(n int64) { *w.to = binary.AppendVarint(*w.to, n) }

// instant writes a time as its difference from another. Zero, which is common, changes places with that other.
func (w writer) instant(t, from protocol.Instant) { w.int(int64(swap(t, from) - from)) }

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

func (w writer) hash(h protocol.Hash) {
	if h == (protocol.Hash{}) {
		w.literal(nil)
	} else {
		w.shared(h[:])
	}
}

func (w writer) name(name string) span {
	r := w.reader(w.here())
	if earlier, at := w.earlier([]byte(name)); at != nil && string(earlier) == name {
		w.uint(uint64(*at))
	} else {
		w.remember([]byte(name), at)
	}
	r.data = w.Data
	return r.span()
}

func (w writer) literal(data []byte) {
	w.uint(uint64(len(data))<<2 + literal)
	*w.to = append(*w.to, data...)
}

// shared writes a string, or refers to an earlier one that is the same or ends alike.
func (w writer) shared(data []byte) {
	const leastTail = 16
	earlier, at := w.earlier(data)
	if at != nil && bytes.Equal(earlier, data) {
		w.uint(uint64(*at))
		return
	}
	tail := 0
	for tail < min(len(data), len(earlier)) && data[len(data)-1-tail] == earlier[len(earlier)-1-tail] {
		tail++
	}
	if tail < leastTail || *at&3 != inKept {
		w.remember(data, at)
		return
	}
	head, r := data[:len(data)-tail], w.reader(*at)
	w.uint(uint64(len(head))<<2 | withTail)
	*w.to = append(*w.to, head...)
	w.uint(uint64(tail))
	w.uint(uint64(r.span().to))
}

// earlier returns a string that may end as one does, and where its place is noted. That is nil if a reference would save nothing.
func (w writer) earlier(data []byte) ([]byte, *place) {
	if len(data) < 4 {
		return nil, nil
	}
	at := &w.literals[binary.LittleEndian.Uint32(data[len(data)-4:])*0x9e3779b1>>20]
	if !w.reaches(*at) {
		return nil, at
	}
	r := w.reader(*at)
	return r.take(r.uint() >> 2), at
}

func (w writer) remember(data []byte, at *place) {
	if at != nil {
		*at = w.here()
	}
	w.literal(data)
}
