package book

import (
	"encoding/binary"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file is how an entry holds its commands. Each byte is sent to every follower and synced on every replica, and most of
// what a round's commands hold is the same few keys, signatures and Merkle nodes. So an entry has a table of words, of 32 bytes
// each, and its commands name those by number. A command is a byte for its kind and flags, its caller, its term, and then its body.

// The kinds that most commands are have forms of their own.
const (
	flatOther = iota
	flatPrepare
	flatClaim
	flatVerdicts
	flatKinds

	flatOperator = 1 << 2
	flatVerified = 1 << 3
)

type word = [wordSize]byte

const wordSize = 32

// anyBody is a command of any kind, in the compact encoding.
type anyBody struct{ wire.Value }

func (m *anyBody) Code(c *wire.Coder) { c.Fields(wire.Message(&m.Value)) }

// withoutTerms is the rest of a Prepare.
type withoutTerms protocol.Prepare

func (m *withoutTerms) Code(c *wire.Coder) {
	c.Fields(&m.Slot, &m.Payee, &m.Amount, &m.Expiry, &m.Route, &m.Note, &m.Sender)
}

func flag(on bool, bit byte) byte {
	if on {
		return bit
	}
	return 0
}

// A Writer makes entries, one after another. The zero value is ready.
type Writer struct {
	words, commands, entry []byte
	// places has the number of the last word that began with each 12 bits. If two collide, one is only written again.
	places [1 << 12]uint32
}

// Add puts a command in the next entry.
func (w *Writer) Add(c *Command) {
	at := len(w.commands)
	w.commands = append(w.commands, flag(c.Operator, flatOperator)|flag(c.Verified, flatVerified))
	w.word((*word)(&c.Caller))
	w.uint(c.Term)
	switch m := c.Body.(type) {
	case *protocol.Prepare:
		if m.Rider != nil {
			w.value(&anyBody{m})
			break
		}
		w.commands[at] |= flatPrepare
		w.value((*withoutTerms)(m))
		w.terms(&m.Terms)
	case *protocol.Claim: // Only the leader needs the payment that it names.
		w.commands[at] |= flatClaim
		w.commands = append(append(w.commands, m.Escrow[:]...), m.Signature[:]...)
	case *protocol.Verdicts:
		w.commands[at] |= flatVerdicts
		w.verdicts(m)
	default:
		w.value(&anyBody{m})
	}
}

// Finish returns an entry with those commands. The bytes are valid until the next call.
func (w *Writer) Finish(e Entry) []byte {
	e.Words, e.Commands = w.words, w.commands
	w.entry, w.words, w.commands = wire.Append(w.entry[:0], &e), w.words[:0], w.commands[:0]
	return w.entry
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

func (w *Writer) terms(t *protocol.Terms) {
	w.commands = append(w.commands, byte(t.Mode), byte(t.Receiver.Kind), flag(t.Prompt, 1))
	w.uint(uint64(t.Deadline))
	for _, v := range termsWords(t) {
		w.word(v)
	}
}

func termsWords(t *protocol.Terms) [5]*word {
	return [...]*word{(*word)(&t.Committee), &t.Receiver.Value, (*word)(&t.Details), (*word)(&t.Parties), (*word)(&t.Consents)}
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

const leafExecutes, leafAccepted = 1, 2

func (w *Writer) verdicts(m *protocol.Verdicts) {
	w.word((*word)(&m.Seal.Committee))
	w.word((*word)(&m.Seal.Epoch))
	w.uint(m.Seal.Height)
	w.commands = append(w.commands, flag(m.Seal.Fast, 1))
	w.uint(uint64(len(m.Seal.Votes)))
	for i := range m.Seal.Votes {
		v := &m.Seal.Votes[i]
		w.uint(uint64(v.Member))
		w.path(v.Path)
		w.signature(&v.Signature)
	}
	w.uint(uint64(len(m.Leaves)))
	for i := range m.Leaves {
		leaf := &m.Leaves[i]
		w.commands = append(append(w.commands, leaf.Payment[:]...), flag(leaf.Execute, leafExecutes)|flag(leaf.Acceptance != nil, leafAccepted))
		if w.path(leaf.Path); leaf.Acceptance != nil {
			w.path(leaf.Acceptance.Path)
			w.signature(&leaf.Acceptance.Signature)
		}
	}
}

// A reader reads an entry's commands in place. It uses the memory of each for the next,
// but the notes and letters of a Prepare are the entry's own bytes, and so last.
type reader struct {
	words, rest []byte
	bad         bool

	command  Command
	prepare  protocol.Prepare
	claim    protocol.Claim
	verdicts protocol.Verdicts
	hashes   []protocol.Hash
	proofs   []protocol.Proof
}

// next returns nil at the end, or if the entry is bad.
func (r *reader) next() *Command {
	if len(r.rest) == 0 || r.bad {
		return nil
	}
	first, c := r.take(1)[0], &r.command
	*c = Command{Operator: first&flatOperator != 0, Verified: first&flatVerified != 0}
	r.word((*word)(&c.Caller))
	c.Term = r.uint()
	switch first % flatKinds {
	case flatPrepare:
		r.prepare, c.Body = protocol.Prepare{}, &r.prepare
		r.require(wire.DecodeInPlace(r.value(), (*withoutTerms)(&r.prepare)) == nil)
		r.terms(&r.prepare.Terms)
	case flatClaim:
		r.claim, c.Body = protocol.Claim{Escrow: protocol.EscrowID(r.take(wordSize)), Signature: protocol.Signature(r.take(2 * wordSize))}, &r.claim
	case flatVerdicts:
		c.Body = r.readVerdicts()
	default:
		var m anyBody
		r.require(wire.Decode(r.value(), &m) == nil)
		c.Body = m.Value
	}
	if r.bad {
		return nil
	}
	return c
}

func (r *reader) require(ok bool) bool {
	r.bad = r.bad || !ok
	return ok
}

// take returns zeros if there are too few bytes.
func (r *reader) take(n int) (taken []byte) {
	if !r.require(n <= len(r.rest)) {
		return make([]byte, min(n, 2*wordSize))
	}
	taken, r.rest = r.rest[:n:n], r.rest[n:]
	return taken
}

func (r *reader) value() []byte { return r.take(int(binary.LittleEndian.Uint32(r.take(4)))) }

func (r *reader) uint() uint64 {
	n, size := binary.Uvarint(r.rest)
	if r.require(size > 0) {
		r.rest = r.rest[size:]
	}
	return n
}

// count reads the length of a list, whose items take a byte each at least.
func (r *reader) count() int {
	if n := r.uint(); r.require(n <= uint64(len(r.rest))) {
		return int(n)
	}
	return 0
}

func (r *reader) word(v *word) {
	if n := r.uint(); n != 0 && r.require(n <= uint64(len(r.words)/wordSize)) {
		*v = word(r.words[(n-1)*wordSize:])
	} else {
		*v = word{}
	}
}

func (r *reader) terms(t *protocol.Terms) {
	head := r.take(3)
	t.Mode, t.Receiver.Kind, t.Prompt, t.Deadline = protocol.Mode(head[0]), protocol.KeyKind(head[1]), head[2] != 0, protocol.Instant(r.uint())
	for _, v := range termsWords(t) {
		r.word(v)
	}
}

// carve returns n more items of a slab. Those that it has returned before stay where they are.
func carve[T any](slab *[]T, n int) []T {
	if n == 0 {
		return nil
	}
	if len(*slab)+n > cap(*slab) {
		*slab = make([]T, 0, 2*cap(*slab)+n)
	}
	from := len(*slab)
	*slab = (*slab)[:from+n]
	return (*slab)[from : from+n : from+n]
}

func (r *reader) path() []protocol.Hash {
	path := carve(&r.hashes, r.count())
	for i := range path {
		r.word((*word)(&path[i]))
	}
	return path
}

func (r *reader) signature(s *protocol.Signature) {
	r.word((*word)(s[:]))
	r.word((*word)(s[wordSize:]))
}

func (r *reader) readVerdicts() *protocol.Verdicts {
	m := &r.verdicts
	r.hashes, r.proofs, m.Seal.Votes, m.Leaves = r.hashes[:0], r.proofs[:0], m.Seal.Votes[:0], m.Leaves[:0]
	r.word((*word)(&m.Seal.Committee))
	r.word((*word)(&m.Seal.Epoch))
	m.Seal.Height, m.Seal.Fast = r.uint(), r.take(1)[0] != 0
	for i := range r.count() {
		m.Seal.Votes = append(m.Seal.Votes, protocol.Vote{Member: int(r.uint()), Path: r.path()})
		r.signature(&m.Seal.Votes[i].Signature)
	}
	for range r.count() {
		head := r.take(wordSize + 1)
		leaf := protocol.Leaf{Payment: protocol.PaymentID(head), Execute: head[wordSize]&leafExecutes != 0, Path: r.path()}
		if head[wordSize]&leafAccepted != 0 {
			leaf.Acceptance = &carve(&r.proofs, 1)[0]
			leaf.Acceptance.Path = r.path()
			r.signature(&leaf.Acceptance.Signature)
		}
		m.Leaves = append(m.Leaves, leaf)
	}
	return m
}
