package flat

import (
	"encoding/binary"

	"example.com/relay/internal/ledger/native/multiproof"
	"example.com/relay/internal/node/warm"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A Reader reads an entry's commands in place. It uses the memory of each for the next,
// but the note and the route of a Prepare last. Its letters are the entry's own bytes.
type Reader struct {
	words, all, rest []byte
	bad              bool
	names            []string
	deadline         protocol.Instant
	endings          [][]byte // The texts that have numbers.

	command Command
	prepare protocol.Prepare
	claim   protocol.Claim
	receive protocol.Receive
	proofs
	folded *Batch // Of the last command, while its leaves have no paths.
	trees  multiproof.Coder
	paths  [][]protocol.Hash
	flags  []byte // Of the leaves.
	known  wire.Names

	// These are room that is never used again.
	texts   []byte
	letters [][]byte
}

// proofs is the memory of a Verdicts.
type proofs struct {
	verdicts    protocol.Verdicts
	hashes      []protocol.Hash
	acceptances []protocol.Proof
}

// Begin starts on an entry, whose bytes must never change.
func (r *Reader) Begin(e Contents) {
	clear(r.endings)
	r.command.Number, r.endings = 0, r.endings[:0]
	r.words, r.all, r.rest, r.bad, r.names, r.deadline = e.Words, e.Commands, e.Commands, false, r.names[:0], 0
}

// Bad reports whether the entry has turned out to be malformed.
func (r *Reader) Bad() bool { return r.bad }

// LeaveProofs lets the caller keep those of the last command.
func (r *Reader) LeaveProofs() { r.proofs = proofs{} }

// Next returns nil at the end, or if the entry is bad.
func (r *Reader) Next() *Command {
	if r.folded = nil; len(r.rest) == 0 || r.bad {
		return nil
	}
	first, c := r.take(1)[0], &r.command
	*c = Command{Number: c.Number + 1, Operator: first&flatOperator != 0, Verified: first&flatVerified != 0}
	r.word((*word)(&c.Caller))
	c.Term = r.uint()
	switch kind := first &^ (flatOperator | flatVerified); kind {
	case flatPrepare:
		c.Body = r.readPrepare(false)
	case flatShort:
		c.Body = r.readPrepare(true)
	case flatRecords:
		c.Body = r.readRecords()
	case flatPrepareV4:
		c.Body = r.readPrepareV4()
	case flatClaim:
		r.claim, c.Body = protocol.Claim{Escrow: protocol.EscrowID(r.take(wordSize)), Signature: protocol.Signature(r.take(2 * wordSize))}, &r.claim
	case flatVerdicts:
		c.Body = r.readLeaves(r.readSeal())
	case flatBatch, flatCiting:
		r.folded = r.readBatch(r.readSeal(), kind == flatCiting)
		c.Body, c.Batch = &r.verdicts, r.folded
	case flatOther:
		var m anyBody
		r.require(wire.Decode(r.value(), &m) == nil)
		c.Body = m.Value
	default:
		r.bad = true
	}
	if r.bad {
		return nil
	}
	return c
}

func (r *Reader) require(ok bool) bool {
	r.bad = r.bad || !ok
	return ok
}

// take returns zeros if there are too few bytes.
func (r *Reader) take(n int) (taken []byte) {
	if !r.require(n <= len(r.rest)) {
		return make([]byte, min(n, 2*wordSize))
	}
	taken, r.rest = r.rest[:n:n], r.rest[n:]
	return taken
}

func (r *Reader) value() []byte { return r.take(int(binary.LittleEndian.Uint32(r.take(4)))) }

func (r *Reader) instant(from protocol.Instant) protocol.Instant {
	n := r.uint()
	return from + protocol.Instant(n>>1^-(n&1))
}

// bytes returns nil for none.
func (r *Reader) bytes(n uint64) []byte {
	if n == 0 || !r.require(n <= uint64(len(r.rest))) {
		return nil
	}
	return r.take(int(n))
}

func (r *Reader) uint() uint64 {
	if rest := r.rest; len(rest) > 0 && rest[0] < 0x80 {
		r.rest = rest[1:]
		return uint64(rest[0])
	}
	n, size := binary.Uvarint(r.rest)
	if r.require(size > 0) {
		r.rest = r.rest[size:]
	}
	return n
}

// count reads the length of a list, whose items take a byte each at least.
func (r *Reader) count() int {
	if n := r.uint(); r.require(n <= uint64(len(r.rest))) {
		return int(n)
	}
	return 0
}

func (r *Reader) word(v *word) {
	if n := r.uint(); n != 0 && r.require(n <= uint64(len(r.words)/wordSize)) {
		*v = word(r.words[(n-1)*wordSize:])
	} else {
		*v = word{}
	}
}

func (r *Reader) readPrepare(short bool) *protocol.Prepare {
	const ahead = 640 // About as long as the next is. An entry has waited for its commit, and left the cache.
	warm.Slice(r.rest[min(ahead, len(r.rest)):min(2*ahead, len(r.rest))])
	m, t := &r.prepare, &r.prepare.Terms
	flags := r.take(1)[0]
	t.Mode, t.Receiver.Kind, t.Prompt, m.Attempt = protocol.Atomic, protocol.Ed25519, flags&isPrompt != 0, 0
	if flags&isUsual == 0 {
		head := r.take(2)
		t.Mode, t.Receiver.Kind = protocol.Mode(head[0]), protocol.KeyKind(head[1])
	} else if flags&isUniversal != 0 {
		t.Mode = protocol.Universal
	}
	m.Key, t.Details = protocol.Hash(r.take(wordSize)), protocol.Hash(r.take(wordSize))
	if r.deadline = r.instant(r.deadline); flags&isUsual == 0 {
		m.Attempt = int(r.uint())
	}
	t.Deadline, m.Amount, m.Sender = r.deadline, protocol.Amount(r.uint()), r.uint()
	const room = 256
	n := r.count()
	if n > cap(r.letters)-len(r.letters) {
		r.letters = make([][]byte, 0, max(n, room))
	}
	m.Route.Letters = multiproof.Carve(&r.letters, n)
	for i := range m.Route.Letters {
		m.Route.Letters[i] = r.bytes(r.uint())
	}
	m.Time, m.Expiry, t.Parties, t.Consents, m.Rider = 0, 0, protocol.Hash{}, protocol.Hash{}, nil
	if flags&hasTime != 0 {
		m.Time = r.instant(t.Deadline)
	}
	if flags&hasExpiry != 0 {
		m.Expiry = r.instant(t.Deadline)
	}
	if flags&hasParties != 0 {
		t.Parties = protocol.Hash(r.take(wordSize))
	}
	if flags&hasConsents != 0 {
		t.Consents = protocol.Hash(r.take(wordSize))
	}
	if flags&hasRider != 0 {
		m.Rider = &protocol.Rider{Fee: protocol.Amount(r.uint()), Returns: protocol.EscrowID(r.take(wordSize))}
	}
	r.word((*word)(&t.Committee))
	r.word(&t.Receiver.Value)
	if m.Payer, m.Payee, m.Route.Origin = r.name(), r.name(), r.name(); short {
		m.Route.Stub, m.Note = r.granted(), r.granted()
	} else {
		m.Route.Stub, m.Note = r.text(), r.text()
	}
	return m
}

func (r *Reader) name() string {
	n := r.uint()
	if n%2 == 1 {
		r.names = append(r.names, r.known.Of(r.bytes(n/2)))
		return r.names[len(r.names)-1]
	}
	if !r.require(n/2-1 < uint64(len(r.names))) {
		return ""
	}
	return r.names[n/2-1]
}

func (r *Reader) text() []byte {
	n := r.uint()
	head := r.bytes(n / 2)
	if n%2 == 0 {
		return head
	}
	tail, end := r.uint(), r.uint()
	if !r.require(tail <= end && end <= uint64(len(r.all))) {
		return nil
	}
	return r.join(head, r.all[end-tail:end])
}

func (r *Reader) join(head, tail []byte) []byte {
	if tail == nil {
		return head
	}
	return append(append(r.room(len(head)+len(tail)), head...), tail...)
}

// room returns an empty text that can take just so many bytes.
func (r *Reader) room(n int) (text []byte) {
	const least = 16 << 10
	if n > len(r.texts) {
		r.texts = make([]byte, max(n, least))
	}
	text, r.texts = r.texts[:0:n], r.texts[n:]
	return text
}

func (r *Reader) path() []protocol.Hash {
	path := multiproof.Carve(&r.hashes, r.count())
	for i := range path {
		r.word((*word)(&path[i]))
	}
	return path
}

func (r *Reader) signature(s *protocol.Signature) {
	r.word((*word)(s[:]))
	r.word((*word)(s[wordSize:]))
}

func (r *Reader) readSeal() *protocol.Verdicts {
	m := &r.verdicts
	r.hashes, r.acceptances, m.Seal.Votes, m.Leaves = r.hashes[:0], r.acceptances[:0], m.Seal.Votes[:0], m.Leaves[:0]
	r.word((*word)(&m.Seal.Committee))
	r.word((*word)(&m.Seal.Epoch))
	m.Seal.Height, m.Seal.Fast = r.uint(), r.take(1)[0] != 0
	for i := range r.count() {
		m.Seal.Votes = append(m.Seal.Votes, protocol.Vote{Member: int(r.uint()), Path: r.path()})
		r.signature(&m.Seal.Votes[i].Signature)
	}
	return m
}

// readBatch leaves out the paths, and the payments that are cited.
func (r *Reader) readBatch(m *protocol.Verdicts, cites bool) *Batch {
	acceptance := &multiproof.Carve(&r.acceptances, 1)[0]
	acceptance.Path = nil
	r.signature(&acceptance.Signature)
	b, last := &Batch{Len: r.count()}, protocol.Instant(0)
	if !r.require(0 < b.Len && b.Len <= MaxBatch) {
		return nil
	}
	if cites {
		b.Cursors = make([]uint64, b.Len)
	}
	for i := range b.Len {
		leaf, cursor := protocol.Leaf{Execute: true, Acceptance: acceptance}, last
		if cites {
			cursor = r.instant(last)
		}
		if cursor == last {
			leaf.Payment = protocol.PaymentID(r.take(wordSize))
		} else {
			b.Cursors[i], last = uint64(cursor), cursor
		}
		m.Leaves = append(m.Leaves, leaf)
	}
	b.Tree = r.bytes(r.uint())
	return b
}

// Unfold gives the last command's leaves their paths, if it is a batch that lacks them. Any that it cites must first be given their payments.
func (r *Reader) Unfold() {
	m, batch := &r.verdicts, r.folded
	if r.folded = nil; batch == nil {
		return
	}
	r.paths = append(r.paths[:0], make([][]protocol.Hash, len(m.Leaves))...)
	rest, ok := r.trees.Read(batch.Tree, (*verdictLeaves)(m), r.paths, &r.hashes)
	acceptances := multiproof.Carve(&r.acceptances, len(m.Leaves))
	for i, path := range r.paths {
		leaf := &m.Leaves[i]
		acceptances[i] = protocol.Proof{Path: path, Signature: leaf.Acceptance.Signature}
		leaf.Path, leaf.Acceptance = path, &acceptances[i]
	}
	r.require(ok && len(rest) == 0)
}

func (r *Reader) readLeaves(m *protocol.Verdicts) *protocol.Verdicts {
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
			leaf.Acceptance = &multiproof.Carve(&r.acceptances, 1)[0]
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
