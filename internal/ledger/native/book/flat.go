package book

import (
	"encoding/binary"
	"slices"

	"example.com/relay/internal/ledger/native/multiproof"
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

	prepare protocol.Prepare
	trees   multiproof.Coder
	paths   [][]protocol.Hash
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
		w.prepare = *m
		w.prepare.Note, w.prepare.Route.Stub = w.tail(m.Note), w.tail(m.Route.Stub)
		w.value((*withoutTerms)(&w.prepare))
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

// tail writes the end of a note or a stub, and returns the rest. Both end with the signature of the receiver's grant.
func (w *Writer) tail(text []byte) (head []byte) {
	end := len(text) - len(protocol.Signature{})
	if w.commands = append(w.commands, flag(end >= 0, 1)); end < 0 {
		return text
	}
	w.signature((*protocol.Signature)(text[end:]))
	return text[:end]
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

// A reader reads an entry's commands in place. It uses the memory of each for the next,
// but the note and the route of a Prepare last. Its letters are the entry's own bytes.
type reader struct {
	words, rest []byte
	bad         bool

	command  Command
	prepare  protocol.Prepare
	claim    protocol.Claim
	verdicts protocol.Verdicts
	hashes   []protocol.Hash
	proofs   []protocol.Proof
	trees    multiproof.Coder
	paths    [][]protocol.Hash
	flags    []byte // Of the leaves.
	texts    []byte // Room for notes and stubs, which is never used again.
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
		var room [2]protocol.Signature
		note, stub := r.tail(&room[0]), r.tail(&room[1])
		r.require(wire.DecodeInPlace(r.value(), (*withoutTerms)(&r.prepare)) == nil)
		r.prepare.Note, r.prepare.Route.Stub = r.join(r.prepare.Note, note), r.join(r.prepare.Route.Stub, stub)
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

func (r *reader) tail(room *protocol.Signature) []byte {
	if r.take(1)[0] == 0 {
		return nil
	}
	r.signature(room)
	return room[:]
}

func (r *reader) join(head, tail []byte) []byte {
	const room = 16 << 10
	if tail == nil {
		return head
	}
	if n := len(head) + len(tail); n > cap(r.texts) {
		r.texts = make([]byte, 0, max(n, room))
	}
	text := append(append(r.texts, head...), tail...)
	r.texts = text[len(text):]
	return slices.Clip(text)
}

func (r *reader) terms(t *protocol.Terms) {
	head := r.take(3)
	t.Mode, t.Receiver.Kind, t.Prompt, t.Deadline = protocol.Mode(head[0]), protocol.KeyKind(head[1]), head[2] != 0, protocol.Instant(r.uint())
	for _, v := range termsWords(t) {
		r.word(v)
	}
}

func (r *reader) path() []protocol.Hash {
	path := multiproof.Carve(&r.hashes, r.count())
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
	r.flags, r.paths = r.flags[:0], r.paths[:0]
	var signature protocol.Signature
	for range r.count() {
		head := r.take(wordSize + 1)
		flags := head[wordSize]
		leaf := protocol.Leaf{Payment: protocol.PaymentID(head), Execute: flags&leafExecutes != 0}
		if flags&leafAccepted != 0 {
			var path []protocol.Hash
			if flags&samePath == 0 {
				path = r.path()
			}
			if flags&sameSignature == 0 {
				r.signature(&signature)
			}
			leaf.Acceptance = &multiproof.Carve(&r.proofs, 1)[0]
			*leaf.Acceptance = protocol.Proof{Path: path, Signature: signature}
		}
		m.Leaves, r.flags, r.paths = append(m.Leaves, leaf), append(r.flags, flags), append(r.paths, nil)
	}
	var ok bool
	r.rest, ok = r.trees.Read(r.rest, (*verdictLeaves)(m), r.paths, &r.hashes)
	r.require(ok)
	for i, path := range r.paths {
		leaf := &m.Leaves[i]
		if leaf.Path = path; leaf.Acceptance != nil && r.flags[i]&samePath != 0 {
			leaf.Acceptance.Path = path
		}
	}
	return m
}
