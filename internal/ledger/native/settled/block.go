package settled

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"example.com/relay/internal/storage/segment"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A block's first byte is its version, which is the second if any record refers to the log. The third puts marks before either.
// docs/formats.md has the rest.
const version, lentVersion, markedVersion = 1, 2, 3

// ErrMalformed means that a block has passed its checksum, and yet is none that this package wrote.
var ErrMalformed = fmt.Errorf("%w: a block of records does not decode", segment.ErrDamaged)

// A block is some records, with an entry for each.
type block struct {
	segment.Block
	ledger  string
	entries []entry
	marks   []byte
	readers int
	paths   paths
	named   [61]named
}

// An entry is as much of a record as it takes to pass over it.
type entry struct {
	cursor       uint64
	at           protocol.Instant
	payer, payee span
	body         uint32 // Where the rest begins.
	flags        flags
	tag          byte
}

type span struct{ from, to uint32 }

// tagOf spares a search the computing of most IDs.
func tagOf(id protocol.EscrowID) byte { return id[len(id)-1] }

// The lowest two bits of the flags are the state.
type flags uint16

const (
	stateBits   flags = 3
	inscription flags = 2 << iota
	claimed           // It is a universal escrow that executed.
	hasTerms
	accepted
	sealed
	// These say what is evidence.
	sealIsEvidence
	routeIsEvidence
	noteIsEvidence
	hasStub
	hasRider
	samePath    // The certificate has the acceptance's.
	lent        // The log has the rest. Only the first three are then used,
	proofIsLent // and this.
	hasEvidence = sealIsEvidence | routeIsEvidence | noteIsEvidence | hasStub
)

func (f flags) any(of flags) bool { return f&of != 0 }

func (f *flags) set(flag flags, on bool) {
	if on {
		*f |= flag
	}
}

func flagsOf(e *protocol.Escrow) flags {
	f, receipt := flags(e.State), e.State == protocol.Executed && len(e.Note) > 0 && !e.HasTrail()
	f.set(inscription, e.IsInscription())
	f.set(claimed, e.State == protocol.Executed && e.Terms.Mode == protocol.Universal)
	f.set(hasTerms, e.Terms.Mode != protocol.Plain || e.Terms != protocol.Terms{} || e.Expiry != 0 || e.Sender != 0 || e.PreparedAt != e.SettledAt)
	f.set(accepted, e.Acceptance != nil)
	f.set(sealed, e.Certificate != nil)
	f.set(sealIsEvidence, e.Certificate != nil && !receipt)
	f.set(routeIsEvidence, len(e.Route.Letters) > 1) // A last letter is the receiver's record of the payment.
	f.set(noteIsEvidence, e.HasTrail())
	f.set(hasStub, len(e.Route.Stub) > 0)
	f.set(hasRider, e.Rider != nil)
	f.set(samePath, e.Acceptance != nil && e.Certificate != nil && slices.Equal(e.Acceptance.Path, e.Certificate.Path))
	return f
}

// A place is an offset in one of a block's columns, shifted up, and the column.
type place uint32

// A string of bytes begins with a number, of which these are the lowest two bits.
const (
	literal    = iota // The rest is the length.
	inKept            // It is the place of a literal,
	inEvidence        // in either column.
	withTail          // It is the length of a head. After that come the length of a tail, and the offset of its end among what is kept.
)

func (b *block) covers(cursor uint64) bool {
	return len(b.entries) > 0 && b.entries[0].cursor <= cursor && cursor <= b.last().cursor
}

func (b *block) last() entry {
	if len(b.entries) == 0 {
		return entry{}
	}
	return b.entries[len(b.entries)-1]
}

func (b *block) name(s span) []byte { return b.Data[s.from:s.to] }

// parse takes the marks off the data, and makes the entries.
func (b *block) parse() error {
	if len(b.Data) > 0 && b.Data[0] > markedVersion {
		return fmt.Errorf("%w (a block of records has version %d, and it knows only %d)", wire.ErrTooNew, b.Data[0], markedVersion)
	}
	if b.marks = nil; 0 < endOfMarks(b.Data) && endOfMarks(b.Data) <= len(b.Data) {
		b.marks, b.Data = b.Data[marksAt:endOfMarks(b.Data)], b.Data[endOfMarks(b.Data):]
	}
	r := b.reader(inKept)
	first := r.byte()
	r.require(first == version || first == lentVersion)
	if name := r.take(r.uint()); b.ledger != string(name) {
		b.ledger = string(name)
	}
	var e entry
	for b.entries = b.entries[:0]; ; b.entries = append(b.entries, e) {
		size := r.size()
		if size == 0 {
			break
		}
		end := r.at + size
		step := r.uint()
		r.require(e.cursor+step > e.cursor)
		e = entry{cursor: e.cursor + step, at: e.at + protocol.Instant(r.int()), flags: flags(r.uint()), tag: r.byte()}
		e.payer, e.payee = r.span(), r.span()
		if e.body = uint32(r.at); r.require(r.at <= end && end <= len(r.data)) {
			r.at = end
		}
	}
	r.require(len(b.entries) > 0)
	b.findGroups(&r)
	return r.err()
}

// A selection is an account's records, or its executions, or else all.
type selection struct {
	account    string
	executions bool
	search     *search
}

// key must be hard to match. A page reads every block that has its key, until it finds a record of its own.
func (s selection) key() uint64 {
	var room [protocol.MaxName]byte
	digest := sha256.Sum256(append(room[:0], s.account...))
	if s.executions {
		return ^segment.Key(digest[:])
	}
	return segment.Key(digest[:])
}

func (s selection) has(b *block, e *entry) bool {
	switch {
	case s.executions:
		return e.flags.any(claimed) && string(b.name(e.payer)) == s.account
	case s.account == "":
		return true
	}
	return !e.flags.any(inscription) && (string(b.name(e.payer)) == s.account || string(b.name(e.payee)) == s.account)
}

// A named is the key of a name in a block. A connector's is in many records, and they all refer to one place.
type named struct {
	span
	key uint64
}

func (b *block) keyOf(name span) uint64 {
	n := &b.named[int(name.from)%len(b.named)]
	if n.span != name {
		*n = named{name, selection{account: string(b.name(name))}.key()}
	}
	return n.key
}

// appendKeys adds those under which a record is found, given the keys of its ID and its parties' names.
func (e *entry) appendKeys(to []uint64, id, payer, payee uint64) []uint64 {
	if to = append(to, id); e.flags.any(inscription) {
		return to // A stranger can have a wallet write these in any account's name, and would bury its payments.
	}
	if to = append(to, payer); e.payee.from < e.payee.to {
		to = append(to, payee)
	}
	if e.flags.any(claimed) {
		to = append(to, ^payer) // As selection.key has it.
	}
	return to
}

// KeysOf returns what a segment.Log needs to index blocks of records.
func KeysOf() segment.KeysOf {
	var b block
	return func(data []byte) ([]uint64, error) {
		b.Data = data
		err := b.index()
		return b.Keys, err
	}
}

// index parses a block, and works out its keys.
func (b *block) index() error {
	if err := b.parse(); err != nil {
		return err
	}
	b.Keys = b.Keys[:0]
	clear(b.named[:])
	for i := range b.entries {
		e := &b.entries[i]
		id, ok := b.keyOfID(e)
		if !ok {
			return ErrMalformed
		}
		b.Keys = e.appendKeys(b.Keys, id, b.keyOf(e.payer), b.keyOf(e.payee))
	}
	return nil
}

func (b *block) keyOfID(e *entry) (_ uint64, ok bool) {
	if e.flags.any(lent) {
		body, ok := b.lentBody(e)
		return body.key, ok
	}
	id, ok := b.idOf(e)
	return segment.Key(id[:]), ok
}

// idOf is for a record that is whole.
func (b *block) idOf(e *entry) (_ protocol.EscrowID, ok bool) {
	r := b.reader(place(e.body<<2 | inKept))
	slot := r.slot(e)
	slot.Payer = string(b.name(e.payer))
	return slot.On(b.ledger), !r.bad
}
