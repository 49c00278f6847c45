package protocol

import (
	"encoding/binary"
	"slices"
)

// A Brief is a change that the watcher can fill in from what it has kept. It is one of three things:
//
//   - Prepared, with a Tag: the watcher's own Kept request has made the escrow.
//   - Prepared, with no Tag: the escrow is the one in Escrows with the same cursor.
//   - Executed or Refunded: the escrow is the one in Place, which is then empty.
//
// A prepared one is to be kept in Place, unless that is zero. Places count from 1.
type Brief struct {
	Cursor     uint64
	State      State
	Place      int
	At         Instant // When it was prepared or settled.
	Tag        uint64
	Escrow     EscrowID // With a Tag.
	Acceptance *Proof
	Seal       int // Which of Seals its certificate has, from 1.
	Path       []Hash
}

// Each hop makes four briefs, and most need only five bytes, so they are packed. One is a byte with its state and these flags, and
// then varints: what its cursor adds to the last, its place, and in zigzag what its time adds. The rest follows in the order of the flags.
const (
	briefState    = 3
	briefTagged   = 4  // The tag, and the escrow's ID.
	briefAccepted = 8  // The acceptance's path, after its length, and then its signature.
	briefSealed   = 16 // The seal's number, and its path
	briefSamePath = 32 // unless that is the acceptance's.
)

// A BriefWriter packs the briefs of one message. The zero value is ready.
type BriefWriter struct {
	Packed []byte
	cursor uint64
	at     Instant
}

// AppendBriefs packs some at once.
func AppendBriefs(to []byte, briefs []Brief) []byte {
	w := BriefWriter{Packed: to}
	for i := range briefs {
		w.Add(&briefs[i])
	}
	return w.Packed
}

// Add packs the next.
func (w *BriefWriter) Add(b *Brief) {
	same := b.Seal != 0 && b.Acceptance != nil && slices.Equal(b.Path, b.Acceptance.Path)
	to := append(w.Packed, byte(b.State)|bit(b.Tag != 0)*briefTagged|bit(b.Acceptance != nil)*briefAccepted|bit(b.Seal != 0)*briefSealed|bit(same)*briefSamePath)
	to, w.cursor = binary.AppendUvarint(binary.AppendUvarint(to, b.Cursor-w.cursor), uint64(b.Place)), b.Cursor
	if b.dated() {
		to, w.at = binary.AppendVarint(to, int64(b.At-w.at)), b.At
	}
	if b.Tag != 0 {
		to = append(binary.AppendUvarint(to, b.Tag), b.Escrow[:]...)
	}
	if b.Acceptance != nil {
		to = append(appendPath(to, b.Acceptance.Path), b.Acceptance.Signature[:]...)
	}
	if b.Seal != 0 {
		if to = binary.AppendUvarint(to, uint64(b.Seal)); !same {
			to = appendPath(to, b.Path)
		}
	}
	w.Packed = to
}

// dated reports whether a brief has a time. A whole escrow has its own.
func (b *Brief) dated() bool { return b.Tag != 0 || b.State != Prepared }

func appendPath(to []byte, path []Hash) []byte {
	to = binary.AppendUvarint(to, uint64(len(path)))
	for i := range path {
		to = append(to, path[i][:]...)
	}
	return to
}

// A BriefReader unpacks briefs, as far as they are well formed. A ledger that sends others only keeps its changes from the watcher.
type BriefReader struct {
	rest   []byte
	bad    bool
	cursor uint64
	at     Instant
}

// ReadBriefs begins on the Briefs of some Changes.
func ReadBriefs(packed []byte) BriefReader { return BriefReader{rest: packed} }

// EveryBrief unpacks them all at once.
func (m *Changes) EveryBrief() (all []Brief) {
	var room [1]Brief
	for r := ReadBriefs(m.Briefs); len(r.Next(room[:])) > 0; {
		all = append(all, room[0])
	}
	return all
}

// Next fills some room with the next briefs, and returns as much of it as they take.
func (r *BriefReader) Next(room []Brief) []Brief {
	for i := range room {
		if len(r.rest) == 0 || !r.read(&room[i]) {
			return room[:i]
		}
	}
	return room
}

func (r *BriefReader) read(b *Brief) bool {
	flags := r.rest[0]
	r.rest = r.rest[1:]
	r.cursor += r.uint()
	*b = Brief{Cursor: r.cursor, State: State(flags & briefState), Place: int(r.uint())}
	if flags&(briefTagged|briefState) != 0 {
		n := r.uint()
		r.at += Instant(n>>1 ^ -(n & 1))
		b.At = r.at
	}
	if flags&briefTagged != 0 {
		b.Tag = r.uint()
		r.fill(b.Escrow[:])
	}
	if flags&briefAccepted != 0 {
		b.Acceptance = &Proof{Path: r.path()}
		r.fill(b.Acceptance.Signature[:])
	}
	if flags&briefSealed != 0 {
		if b.Seal = int(r.uint()); flags&briefSamePath == 0 {
			b.Path = r.path()
		} else if r.require(b.Acceptance != nil) {
			b.Path = b.Acceptance.Path
		}
	}
	return !r.bad
}

func (r *BriefReader) require(ok bool) bool {
	if !ok {
		r.bad, r.rest = true, nil
	}
	return ok
}

func (r *BriefReader) uint() uint64 {
	n, size := binary.Uvarint(r.rest)
	if r.require(size > 0) {
		r.rest = r.rest[size:]
	}
	return n
}

func (r *BriefReader) fill(into []byte) {
	if r.require(len(into) <= len(r.rest)) {
		r.rest = r.rest[copy(into, r.rest):]
	}
}

func (r *BriefReader) path() []Hash {
	n := r.uint()
	if n == 0 || !r.require(n <= uint64(len(r.rest)/len(Hash{}))) {
		return nil
	}
	path := make([]Hash, n)
	for i := range path {
		r.fill(path[i][:])
	}
	return path
}
