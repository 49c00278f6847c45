package protocol

import (
	"cmp"
	"encoding/binary"

	"example.com/relay/protocol/wire"
)

// A Sieve lets a ledger leave out of a History what its reader has no use for. It always leaves out inscriptions and records.
// The ledger judges by fingerprints, and cannot read a letter, so its reader must check what comes.
type Sieve struct {
	ID          Hash   // A payment's, at its first or last hop or at the end of its order, or else an escrow's.
	Least, Most Amount // Most is the most without the payer's fee, and Least the least with it.
	With        string // If Party is on this ledger, its account. That may be at either end.
	// Brief asks only for what has moved money, and for no more of a payment's escrow than its slot, payee, amount, terms and times.
	Brief bool
	Party Address // An order's receiver, or on the ledger that a last hop came from. Without an account it is anybody there.
	// Bare, with Brief, asks for no more than each one's two accounts, its amount, its cursor and when it settled.
	Bare bool
}

func (s *Sieve) Code(c *wire.Coder) {
	c.Fields(&s.ID, &s.Least, &s.Most, &s.With, &s.Brief, &s.Party, &s.Bare)
}

// NoteVersion begins a wallet's note of an order.
const NoteVersion = 2

// A Gist is what a ledger reads of such a note, so that a Sieve can find it. Its slices are the note's.
type Gist struct {
	Ledger, Account []byte // The receiver's.
	// These are read only for the end of an order, whose slot has no amount or terms of its own.
	Least, Most Amount    // It was to deliver one or the other: its own amount, or its last hop's.
	Last        PaymentID // Of its last attempt.
}

// Read fills it in. It fails if a note is of another form.
func (g *Gist) Read(note []byte, end bool) (ok bool) {
	r := skimmer{rest: note}
	if r.number() != NoteVersion {
		return false
	}
	r.skip("nbb") // Flags, key and sender.
	if g.Ledger, g.Account = r.bytes(), r.bytes(); !end {
		return !r.bad
	}
	amount, delivered := r.number(), uint64(0)
	r.skip("nbnnnnb") // From the most that it may cost to the nonce.
	for hops := r.number(); hops > 0 && !r.bad; hops-- {
		r.skip("bb")
		delivered = r.number()
		r.skip("n")
	}
	r.skip("bnnnnbb") // From the extras to who refused it.
	delivered = cmp.Or(delivered, amount)
	g.Least, g.Most, g.Last = Amount(min(amount, delivered)>>1), Amount(max(amount, delivered)>>1), PaymentID{}
	copy(g.Last[:], r.bytes())
	return !r.bad && (amount|delivered)&1 == 0 // Zigzag has the sign there.
}

// A skimmer goes through the compact encoding without decoding it.
type skimmer struct {
	rest []byte
	bad  bool
}

func (r *skimmer) number() uint64 {
	n, size := binary.Uvarint(r.rest)
	r.rest, r.bad = r.rest[max(size, 0):], r.bad || size <= 0
	return n
}

func (r *skimmer) bytes() (data []byte) {
	if n := r.number(); n > uint64(len(r.rest)) {
		r.bad = true
	} else {
		data, r.rest = r.rest[:n], r.rest[n:]
	}
	return data
}

// skip passes over a number for each n, and some bytes for each b.
func (r *skimmer) skip(fields string) {
	for _, field := range []byte(fields) {
		if field == 'n' {
			r.number()
		} else {
			r.bytes()
		}
	}
}
