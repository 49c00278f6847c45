package flat

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"example.com/relay/internal/ledger/native/multiproof"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// The kinds that most commands are have forms of their own.
const (
	flatOther     = 0x00
	flatPrepareV4 = 0x01
	flatClaim     = 0x02
	flatVerdicts  = 0x03
	flatPrepare   = 0x10 // This and the next are from format 4.3 on.
	flatBatch     = 0x11
	flatShort     = 0x12 // A Prepare. This and the rest are from format 4.4 on.
	flatRecords   = 0x13 // A Receive.
	flatCiting    = 0x20 // A batch.

	flatOperator = 1 << 2
	flatVerified = 1 << 3
)

// A Prepare begins with these flags, of which the first five say that a field is not zero.
const (
	hasTime = 1 << iota
	hasExpiry
	hasParties
	hasConsents
	hasRider
	isPrompt
	isUniversal // This and the next are only in the short form.
	isUsual     // It is a first attempt in that mode or else the atomic, for an Ed25519 key, and so leaves out all three.
)

type word = [wordSize]byte

const wordSize = 32

// anyBody is a command of any kind, in the compact encoding.
type anyBody struct{ wire.Value }

func (m *anyBody) Code(c *wire.Coder) { c.Fields(wire.Message(&m.Value)) }

func flag(on bool, bit byte) byte {
	if on {
		return bit
	}
	return 0
}

// A Writer makes entries, one after another. The zero value is ready.
type Writer struct {
	Short bool // It may use the forms of format 4.4.

	words, commands []byte
	added           uint32
	// places has the number of the last word that began with each 12 bits. If two collide, one is only written again.
	places [1 << 12]uint32

	// The next two have the last name and the last text of each hash, likewise.
	names    [1 << 8]numberedName
	texts    [1 << 8]struct{ from, to uint32 }
	named    uint32
	deadline protocol.Instant // Of the last Prepare or record.
	endings  endings

	trees multiproof.Coder
	paths [][]protocol.Hash
}

type numberedName struct {
	name   string
	number uint32
}

// Add puts a command in the next entry.
func (w *Writer) Add(c *Command) {
	w.added++
	c.Number = w.added
	at := len(w.commands)
	w.commands = append(w.commands, flag(c.Operator, flatOperator)|flag(c.Verified, flatVerified))
	w.word((*word)(&c.Caller))
	w.uint(c.Term)
	switch m := c.Body.(type) {
	case *protocol.Prepare:
		w.commands[at] |= cmp.Or(flag(w.Short, flatShort), flatPrepare)
		w.prepare(m)
	case *protocol.Receive:
		if w.Short && onlyRecords(m) {
			w.commands[at] |= flatRecords
			w.records(m.Records)
		} else {
			w.value(&anyBody{m})
		}
	case *protocol.Claim: // Only the leader needs the payment that it names.
		w.commands[at] |= flatClaim
		w.commands = append(append(w.commands, m.Escrow[:]...), m.Signature[:]...)
	case *protocol.Verdicts:
		if w.seal(&m.Seal); c.Batch.Cites() {
			w.commands[at] |= flatCiting
			c.Batch = w.batch(m, c.Batch.Cursors)
		} else if c.IsBatch() {
			w.commands[at] |= flatBatch
			c.Batch = w.batch(m, nil)
		} else {
			w.commands[at] |= flatVerdicts
			w.leaves(m)
		}
	default:
		w.value(&anyBody{m})
	}
}

// Take returns those commands, and begins the next entry. The bytes are valid until the next Add.
func (w *Writer) Take() Contents {
	c := Contents{w.words, w.commands}
	w.words, w.commands = w.words[:0], w.commands[:0]
	clear(w.names[:])
	clear(w.texts[:])
	w.endings.forget()
	w.added, w.named, w.deadline = 0, 0, 0
	return c
}

func (w *Writer) uint(n uint64) { w.commands = binary.AppendUvarint(w.commands, n) }

// word writes a word's number, from 1. Zero stands for a word of zeros.
func (w *Writer) word(v *word) {
	start := binary.LittleEndian.Uint16(v[:])
	if start == 0 && *v == (word{}) {
		w.uint(0)
		return
	}
	place := &w.places[int(start)%len(w.places)]
	if end := int(*place) * wordSize; end == 0 || end > len(w.words) || *(*word)(w.words[end-wordSize:]) != *v {
		w.words = append(w.words, v[:]...)
		*place = uint32(len(w.words) / wordSize)
	}
	w.uint(uint64(*place))
}

func (w *Writer) value(v wire.Value) {
	at := len(w.commands)
	w.commands = wire.Append(append(w.commands, 0, 0, 0, 0), v)
	binary.LittleEndian.PutUint32(w.commands[at:], uint32(len(w.commands)-at-4))
}

func (w *Writer) prepare(m *protocol.Prepare) {
	t := &m.Terms
	flags := flag(m.Time != 0, hasTime) | flag(m.Expiry != 0, hasExpiry) | flag(t.Parties != protocol.Hash{}, hasParties) |
		flag(t.Consents != protocol.Hash{}, hasConsents) | flag(m.Rider != nil, hasRider) | flag(t.Prompt, isPrompt)
	usual := w.Short && m.Attempt == 0 && t.Receiver.Kind == protocol.Ed25519 && (t.Mode == protocol.Atomic || t.Mode == protocol.Universal)
	to := append(w.commands, flags|flag(usual, isUsual|flag(t.Mode == protocol.Universal, isUniversal)))
	if !usual {
		to = append(to, byte(t.Mode), byte(t.Receiver.Kind))
	}
	to, w.deadline = binary.AppendVarint(append(append(to, m.Key[:]...), t.Details[:]...), int64(t.Deadline-w.deadline)), t.Deadline
	if !usual {
		to = binary.AppendUvarint(to, uint64(m.Attempt))
	}
	for _, n := range [...]uint64{uint64(m.Amount), m.Sender, uint64(len(m.Route.Letters))} {
		to = binary.AppendUvarint(to, n)
	}
	for _, letter := range m.Route.Letters {
		to = append(binary.AppendUvarint(to, uint64(len(letter))), letter...)
	}
	if flags&hasTime != 0 {
		to = binary.AppendVarint(to, int64(m.Time-t.Deadline))
	}
	if flags&hasExpiry != 0 {
		to = binary.AppendVarint(to, int64(m.Expiry-t.Deadline))
	}
	if flags&hasParties != 0 {
		to = append(to, t.Parties[:]...)
	}
	if flags&hasConsents != 0 {
		to = append(to, t.Consents[:]...)
	}
	if flags&hasRider != 0 {
		to = append(binary.AppendUvarint(to, uint64(m.Rider.Fee)), m.Rider.Returns[:]...)
	}
	w.commands = to
	w.word((*word)(&t.Committee))
	w.word(&t.Receiver.Value)
	w.name(m.Payer)
	w.name(m.Payee)
	w.name(m.Route.Origin)
	if w.Short {
		w.granted(m.Route.Stub, aStub)
		w.granted(m.Note, aNote)
	} else {
		w.text(m.Route.Stub, true)
		w.text(m.Note, !m.HasTrail())
	}
}

// name writes twice the number of one that the entry has had, from 1, or else twice its length and one, and then the name.
func (w *Writer) name(name string) {
	last := &w.names[xxhash.Sum64String(name)%uint64(len(w.names))]
	if last.number != 0 && last.name == name {
		w.uint(2 * uint64(last.number))
		return
	}
	w.named++
	*last = numberedName{name, w.named}
	w.commands = append(binary.AppendUvarint(w.commands, 2*uint64(len(name))+1), name...)
}

// text writes a note or a stub, which may end as an earlier one does, with the receiver's grant. That is twice the length of its head, plus
// one if it has such a tail, and then the head. A tail is its length, and where it ends among the commands.
func (w *Writer) text(text []byte, mayShare bool) {
	var last *struct{ from, to uint32 }
	if mayShare && len(text) >= LeastTail {
		last = &w.texts[binary.LittleEndian.Uint32(text[len(text)-4:])*0x9e3779b1>>24]
		if tail := SharedTail(text, w.commands[last.from:last.to]); tail >= LeastTail {
			head := text[:len(text)-tail]
			w.commands = append(binary.AppendUvarint(w.commands, 2*uint64(len(head))+1), head...)
			w.uint(uint64(tail))
			w.uint(uint64(last.to))
			return
		}
	}
	if w.commands = append(binary.AppendUvarint(w.commands, 2*uint64(len(text))), text...); last != nil {
		last.from, last.to = uint32(len(w.commands)-len(text)), uint32(len(w.commands))
	}
}

func (w *Writer) path(path []protocol.Hash) {
	w.uint(uint64(len(path)))
	for i := range path {
		w.word((*word)(&path[i]))
	}
}

func (w *Writer) signature(s *protocol.Signature) {
	w.word((*word)(s[:]))
	w.word((*word)(s[wordSize:]))
}

const (
	leafExecutes = 1 << iota
	leafAccepted
	samePath      // The acceptance has the verdict's.
	sameSignature // It has that of the leaf before.
)

// verdictLeaves are those of a command.
type verdictLeaves protocol.Verdicts

func (m *verdictLeaves) Leaf(i int) protocol.Hash {
	return protocol.Verdict{Payment: m.Leaves[i].Payment, Execute: m.Leaves[i].Execute}.Leaf()
}

func (w *Writer) seal(s *protocol.Seal) {
	w.word((*word)(&s.Committee))
	w.word((*word)(&s.Epoch))
	w.uint(s.Height)
	w.commands = append(w.commands, flag(s.Fast, 1))
	w.uint(uint64(len(s.Votes)))
	for i := range s.Votes {
		v := &s.Votes[i]
		w.uint(uint64(v.Member))
		w.path(v.Path)
		w.signature(&v.Signature)
	}
}

// BatchLen counts the first of some leaves that can be logged as a batch: the executions, under one signature of
// their receiver's, whose acceptances have the verdicts' own paths. Nearly all are, and a follower then need not work out their paths.
func BatchLen(leaves []protocol.Leaf) (n int) {
	for ; n < min(len(leaves), MaxBatch); n++ {
		a := leaves[n].Acceptance
		if !leaves[n].Execute || a == nil || a.Signature != leaves[0].Acceptance.Signature || !SamePaths(a.Path, leaves[n].Path) {
			break
		}
	}
	return n
}

// IsBatch reports whether a command will be logged as one.
func (c *Command) IsBatch() bool {
	m, ok := c.Body.(*protocol.Verdicts)
	return ok && c.Verified && len(m.Leaves) > 0 && BatchLen(m.Leaves) == len(m.Leaves)
}

// SamePaths is slices.Equal, for two that are mostly the same memory.
func SamePaths(a, b []protocol.Hash) bool {
	return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0] || slices.Equal(a, b))
}

// batch writes the signature, the payments, and after its length their tree.
// If it cites, each payment begins with what its cursor adds to the last that was cited, in zigzag. Only after a zero does its ID follow.
func (w *Writer) batch(m *protocol.Verdicts, cursors []uint64) *Batch {
	w.signature(&m.Leaves[0].Acceptance.Signature)
	w.uint(uint64(len(m.Leaves)))
	w.paths = w.paths[:0]
	last := uint64(0)
	for i := range m.Leaves {
		switch w.paths = append(w.paths, m.Leaves[i].Path); {
		case cursors == nil:
			w.commands = append(w.commands, m.Leaves[i].Payment[:]...)
		case cursors[i] == 0:
			w.commands = append(append(w.commands, 0), m.Leaves[i].Payment[:]...)
		default:
			w.commands, last = binary.AppendVarint(w.commands, int64(cursors[i]-last)), cursors[i]
		}
	}
	at := len(w.commands)
	w.commands = w.trees.AppendProven(w.commands, w.paths)
	tree := slices.Clone(w.commands[at:])
	w.commands = append(binary.AppendUvarint(w.commands[:at], uint64(len(tree))), tree...)
	return &Batch{Len: len(m.Leaves), Tree: tree, Cursors: cursors}
}

func (w *Writer) leaves(m *protocol.Verdicts) {
	w.uint(uint64(len(m.Leaves)))
	w.paths = w.paths[:0]
	var before *protocol.Proof
	for i := range m.Leaves {
		leaf := &m.Leaves[i]
		a, flags := leaf.Acceptance, flag(leaf.Execute, leafExecutes)
		if a != nil {
			flags |= leafAccepted | flag(slices.Equal(a.Path, leaf.Path), samePath) | flag(before != nil && a.Signature == before.Signature, sameSignature)
		}
		w.commands, w.paths, before = append(append(w.commands, leaf.Payment[:]...), flags), append(w.paths, leaf.Path), a
		if a != nil && flags&samePath == 0 {
			w.path(a.Path)
		}
		if a != nil && flags&sameSignature == 0 {
			w.signature(&a.Signature)
		}
	}
	w.commands = w.trees.Append(w.commands, (*verdictLeaves)(m), w.paths)
}
