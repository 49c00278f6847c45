package settled

import (
	"encoding/binary"
	"slices"

	"example.com/relay/protocol"
)

// A reader goes through one column. After anything malformed it reads only zeros.
type reader struct {
	block *block
	data  []byte
	at    int
	bad   bool
}

func (b *block) reader(p place) reader {
	r := reader{block: b, data: b.Data, at: int(p >> 2)}
	if p&3 == inEvidence {
		r.data = b.Extra
	}
	r.require(r.at <= len(r.data))
	return r
}

func (r *reader) require(ok bool) bool {
	if !ok {
		r.bad, r.at = true, len(r.data)
	}
	return !r.bad
}

func (r *reader) err() error {
	if r.bad {
		return ErrMalformed
	}
	return nil
}

// decode copies all that it takes from the block. Unless asked, it leaves out the acceptance, whose path is dear.
func (b *block) decode(i int, into *Record, acceptance bool) error {
	e, f := &into.Escrow, b.entries[i].flags
	r := b.decodeHead(i, e)
	e.ID, into.entry = e.On(b.ledger), i
	if f.any(hasRider) {
		e.Rider = &protocol.Rider{Fee: protocol.Amount(r.uint()), Returns: protocol.EscrowID(r.hash())}
	}
	if f.any(accepted) && acceptance {
		e.Acceptance = &protocol.Proof{Path: r.pathOf(i), Signature: r.signature()}
	} else if f.any(accepted) {
		r.bytes()
	}
	var evidence reader
	shed := len(b.Extra) == 0
	if f.any(hasEvidence) {
		if at := r.uint(); !shed {
			evidence = b.reader(place(at<<2 | inEvidence))
		}
	}
	in := func(flag flags) (_ *reader, there bool) {
		if f.any(flag) {
			return &evidence, !shed
		}
		return &r, true
	}
	if r, there := in(routeIsEvidence); there {
		e.Route.Origin = string(r.bytes())
		e.Route.Letters = list[[]byte](r, r.uint())
		for i := range e.Route.Letters {
			e.Route.Letters[i] = r.copied()
		}
	}
	if f.any(hasStub) && !shed {
		e.Route.Stub = slices.Concat(evidence.bytes(), evidence.bytes())
	}
	if r, there := in(noteIsEvidence); there {
		e.Note = r.copied()
	}
	switch {
	case f.any(sealIsEvidence) && !shed:
		into.proof = place(evidence.at<<2 | inEvidence)
	case f.any(sealed) && !f.any(sealIsEvidence):
		into.proof = place(r.at<<2 | inKept)
	}
	r.require(!evidence.bad)
	return r.err()
}

// decodeHead reads a record as far as its terms, and returns a reader of the rest.
func (b *block) decodeHead(i int, e *protocol.Escrow) reader {
	entry := &b.entries[i]
	f, r := entry.flags, b.reader(place(entry.body<<2|inKept))
	e.Slot = r.slot(entry)
	e.Payer, e.Payee, e.Amount = string(b.name(entry.payer)), string(b.name(entry.payee)), protocol.Amount(r.uint())
	e.State, e.Cursor, e.PreparedAt, e.SettledAt = protocol.State(f&stateBits), entry.cursor, entry.at, entry.at
	if t := &e.Terms; f.any(hasTerms) {
		kinds := r.uint()
		t.Receiver.Kind, t.Mode, t.Prompt = protocol.KeyKind(kinds>>3), protocol.Mode(kinds>>1&3), kinds&1 != 0
		r.require(kinds>>3 <= uint64(protocol.Secp256k1) && t.Mode <= protocol.Universal)
		t.Committee, t.Receiver.Value, t.Details, t.Parties, t.Consents = protocol.CommitteeID(r.hash()), r.hash(), r.hash(), r.hash(), r.hash()
		t.Deadline, e.Expiry, e.PreparedAt, e.Sender = r.instant(entry.at), r.instant(entry.at), r.instant(entry.at), r.uint()
	}
	return r
}

// slot leaves out the payer.
func (r *reader) slot(e *entry) (s protocol.Slot) {
	copy(s.Key[:], r.take(uint64(len(s.Key))))
	s.Time, s.Attempt = r.instant(e.at), int(r.uint())
	return s
}

func (b *block) certificate(i int, p place) (*protocol.Certificate, error) {
	if p&3 == inEvidence && len(b.Extra) == 0 {
		return nil, nil
	}
	r := b.reader(p)
	c := new(protocol.Certificate)
	if r.require(i < len(b.entries)) && b.entries[i].flags.any(samePath) {
		c.Path = r.pathOf(i)
	} else {
		c.Path = r.path()
	}
	if at := r.uint(); at != 0 {
		r = b.reader(place(at))
	}
	s := &c.Seal
	s.Committee, s.Epoch, s.Height = protocol.CommitteeID(r.hash()), r.hash(), r.uint()
	votes := r.uint()
	s.Fast, s.Votes = votes&1 != 0, list[protocol.Vote](&r, votes>>1)
	for i := range s.Votes {
		s.Votes[i] = protocol.Vote{Member: int(r.uint()), Path: r.path(), Signature: r.signature()}
	}
	return c, r.err()
}

// list makes room for some items, each of which takes a byte at least.
func list[T any](r *reader, n uint64) []T {
	if n == 0 || !r.require(n <= uint64(len(r.data)-r.at)) {
		return nil
	}
	return make([]T, n)
}

func (r *reader) take(n uint64) []byte {
	if !r.require(n <= uint64(len(r.data)-r.at)) {
		return nil
	}
	r.at += int(n)
	return r.data[r.at-int(n) : r.at]
}

func (r *reader) byte() byte {
	if b := r.take(1); b != nil {
		return b[0]
	}
	return 0
}

func (r *reader) size() int {
	if b := r.take(sizeBytes); b != nil {
		return int(b[0]) | int(b[1])<<8 | int(b[2])<<16
	}
	return 0
}

func (r *reader) uint() uint64 {
	n, size := binary.Uvarint(r.data[r.at:])
	if r.require(size > 0) {
		r.at += size
	}
	return n
}

func (r *reader) int() int64 {
	n := r.uint()
	return int64(n>>1) ^ -int64(n&1)
}

func (r *reader) instant(from protocol.Instant) protocol.Instant {
	return swap(from+protocol.Instant(r.int()), from)
}

// span reads a name, which is kept and has no tail.
func (r *reader) span() span {
	from, n := r, r.uint()
	var other reader
	if n&3 == inKept {
		other = r.block.reader(place(n))
		from, n = &other, other.uint()
	}
	name := from.take(n >> 2)
	if !r.require(n&3 == literal && !from.bad) {
		return span{}
	}
	return span{uint32(from.at - len(name)), uint32(from.at)}
}

// bytes may return part of the block itself.
func (r *reader) bytes() []byte {
	switch n := r.uint(); n & 3 {
	case literal:
		return r.take(n >> 2)
	case withTail:
		head, tail, end := r.take(n>>2), r.uint(), r.uint()
		if !r.require(tail <= end && end <= uint64(len(r.block.Data))) {
			return nil
		}
		return slices.Concat(head, r.block.Data[end-tail:end])
	default:
		other := r.block.reader(place(n))
		data := other.take(other.uint() >> 2)
		r.require(!other.bad)
		return data
	}
}

func (r *reader) copied() []byte { return append([]byte(nil), r.bytes()...) }

func (r *reader) hash() (h protocol.Hash) {
	copy(h[:], r.bytes())
	return h
}

func (r *reader) signature() (s protocol.Signature) {
	copy(s[:], r.bytes())
	return s
}

func (r *reader) path() []protocol.Hash {
	path := list[protocol.Hash](r, r.uint())
	for i := range path {
		path[i] = r.hash()
	}
	return path
}
