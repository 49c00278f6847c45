package protocol

import (
	"encoding/binary"
	"encoding/hex"
	"strings"

	"example.com/relay/protocol/wire"
)

// Limits on what an escrow carries.
const (
	MaxHops       = 8
	MaxLetter     = 1280
	MaxLastLetter = 4608 // The receiver's, which may have an Annex.
	MaxNote       = 4608
	MaxAttempts   = 16
)

// An EscrowID names an escrow on every ledger.
type EscrowID Hash

func (id *EscrowID) Code(c *wire.Coder)              { c.Array(id[:]) }
func (id EscrowID) String() string                   { return Hash(id).String() }
func (id EscrowID) MarshalText() ([]byte, error)     { return Hash(id).MarshalText() }
func (id *EscrowID) UnmarshalText(text []byte) error { return unhex(id[:], text) }

// A Slot is a place for one escrow. Only the payer can fill it, and only once,
// which is what keeps a payer that has forgotten everything from paying twice.
//
// A sender's key is the digest of its idempotency key, and each attempt needs
// the one before it refunded or voided. A connector's key comes from its incoming escrow's ID.
type Slot struct {
	Payer   string  `json:"payer"`
	Key     Hash    `json:"key"`
	Time    Instant `json:"time,omitempty"` // The idempotency key's own, if it has one.
	Attempt int     `json:"attempt"`
}

func (s *Slot) Code(c *wire.Coder) { c.Fields(&s.Payer, &s.Key, &s.Time, &s.Attempt) }

// KeyOf turns a sender's idempotency key into the key of its slots.
func KeyOf(key string) Hash { return Digest("key", &key) }

// SlotOf returns a sender's first slot for an idempotency key.
func SlotOf(payer, key string) Slot { return Slot{Payer: payer, Key: KeyOf(key), Time: timeOf(key)} }

// timeOf is zero unless the key is a UUIDv7 in lower case.
func timeOf(key string) Instant {
	uuid, ok := ParseUUID(key)
	if !ok || uuid[6]>>4 != 7 || uuid[8]>>6 != 0b10 {
		return 0
	}
	return Instant(binary.BigEndian.Uint64(uuid[:]) >> 16 * 1000)
}

// ParseUUID reads a UUID that has its hyphens and is in lower case. Any other spelling is another key.
func ParseUUID(key string) (uuid [16]byte, ok bool) {
	if len(key) != 36 || key[8] != '-' || key[13] != '-' || key[18] != '-' || key[23] != '-' || strings.ContainsAny(key, "ABCDEF") {
		return uuid, false
	}
	_, err := hex.Decode(uuid[:], []byte(key[:8]+key[9:13]+key[14:18]+key[19:23]+key[24:]))
	return uuid, err == nil
}

// Find asks for the latest attempt under the slot's key.
func (s Slot) Find() *Find { return &Find{Payer: s.Payer, Key: s.Key, Time: s.Time} }

// On returns the ID of the escrow in this slot of a ledger. It is the Digest of both, with the tag "escrow".
func (s Slot) On(ledger string) EscrowID {
	buf := append(measured(measured(tagged(make([]byte, 0, 128), "escrow"), ledger), s.Payer), s.Key[:]...)
	return EscrowID(sum(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buf, uint64(s.Time)), uint64(s.Attempt))))
}

// Onward is the slot in which a connector forwards this escrow, if its terms need no consents: see Terms.Onward.
// The key is the escrow's ID, so an executed outgoing escrow says what to claim, with no letter and no memory.
func (id EscrowID) Onward(connector string) Slot { return Slot{Payer: connector, Key: Hash(id)} }

// A State is where an escrow stands. All but Prepared are final.
type State uint8

const (
	Prepared State = iota
	Executed
	Refunded
	Voided // The payer closed the slot empty. No money was ever locked in it.
)

var stateNames = []string{"prepared", "executed", "refunded", "voided"}

func (s *State) Code(c *wire.Coder)              { wire.Enum(c, s, Voided) }
func (s State) String() string                   { return stateNames[s] }
func (s State) MarshalText() ([]byte, error)     { return []byte(s.String()), nil }
func (s *State) UnmarshalText(text []byte) error { return parseName(s, stateNames, text) }

// An Escrow is a ledger's record of one slot. A plain transfer is recorded as
// an escrow with no terms that executed at once.
type Escrow struct {
	ID EscrowID
	Prepare
	State      State
	Cursor     uint64  // The place of its latest change in the ledger's order of changes, from 1.
	PreparedAt Instant // By the time in the ledger's log.
	SettledAt  Instant
	// Barred says that it needs consents, and that its receiver barred it while it was held. It is set in
	// the Changes that show the escrow to its payee from then on, unless that is a connector, and is not itself a change.
	Barred      bool
	Acceptance  *Proof       // The receiver's, if it executed.
	Certificate *Certificate // Of the verdict, if atomic and settled.
	Consents    []Consent    // Of an Offered. They are shown as Barred is.
}

func (e *Escrow) Code(c *wire.Coder) {
	c.Fields(&e.ID, &e.Prepare, &e.State, &e.Cursor, &e.PreparedAt, &e.SettledAt, &e.Barred,
		wire.Optional(&e.Acceptance), wire.Optional(&e.Certificate), wire.List(&e.Consents))
}

// InscriptionMark starts the note of a slot that is voided only to keep a text. No version of an attempt's note is this high.
const InscriptionMark = 0xff

// IsInscription reports whether a slot only keeps a text, and so is no part of its account's History.
func (e *Escrow) IsInscription() bool {
	return e.State == Voided && len(e.Note) > 0 && e.Note[0] == InscriptionMark
}

// RecordMark starts the note of a slot that a wallet voids to record an incoming payment.
const RecordMark = 0xfd

// Record is the slot of a payment's record.
func (id PaymentID) Record(receiver string) Slot { return Slot{Payer: receiver, Key: Hash(id)} }

// IsRecord reports whether a slot is of that kind. Its wallet has it from the reply, and is not shown it in a stream with Places.
func (e *Escrow) IsRecord() bool {
	return e.State == Voided && len(e.Note) > 0 && e.Note[0] == RecordMark
}

// TrailMark starts a connector's note of the hop before. A ledger keeps that for reconciling, and shows it only in Hops.
const TrailMark = 0xfe

// HasTrail reports whether an escrow's note is of that kind.
func (p *Prepare) HasTrail() bool {
	return len(p.Note) > 0 && p.Note[0] == TrailMark && p.Terms.Mode != Plain
}

// Conceal removes what is not shown to a party, which may be the escrow's payer, its payee or both.
func (e *Escrow) Conceal(payer, payee bool) {
	if !payer && !(payee && e.hasReference()) || e.HasTrail() {
		e.Note, e.Rider = nil, nil
	}
	// A refunded escrow's route shows whether its payee was given a letter that it could read. An executed one's is only for reconciling.
	if !payee || e.State == Executed && len(e.Route.Letters) != 1 {
		e.Route = Route{}
	}
}

// Verdict is what the Certificate of a settled atomic escrow proves.
func (e *Escrow) Verdict() Verdict { return Verdict{e.Terms.ID(), e.State == Executed} }

// A Route is what an escrow tells its payee, and the payees after it.
type Route struct {
	Origin  string   // The sender's wallet, which sealed the letters.
	Letters [][]byte // One for each payee from here on: a Leg, or last of all the Invitation.
	// Stub is the origin's sealed record of the order, which a Replay takes back to it. A Leg opens only beside the same stub.
	Stub []byte
}

func (r *Route) Code(c *wire.Coder) { c.Fields(&r.Origin, &r.Letters, &r.Stub) }

// Digest lets a sender see whether a route was passed on intact.
func (r *Route) Digest() Hash {
	if len(r.Stub) == 0 {
		return Digest("route", &r.Origin, &r.Letters)
	}
	return Digest("route with a stub", r)
}

// Valid reports whether the route is within the limits.
func (r *Route) Valid() bool {
	for i, letter := range r.Letters {
		if len(letter) > MaxLastLetter || len(letter) > MaxLetter && i < len(r.Letters)-1 {
			return false
		}
	}
	return len(r.Origin) <= MaxName && len(r.Letters) <= MaxHops && len(r.Stub) <= MaxStub && r.Size()-len(r.Stub) <= MaxHops*MaxLetter
}

// Size is the bytes in its letters and its stub.
func (r *Route) Size() (size int) {
	for _, letter := range r.Letters {
		size += len(letter)
	}
	return size + len(r.Stub)
}

// bound is the stub that the first letter commits to. The last letter outlasts the stub, and commits to none.
func (r *Route) bound() []byte {
	if len(r.Letters) < 2 {
		return nil
	}
	return r.Stub
}

// Rest is the route that the payee passes on.
func (r *Route) Rest() Route { return Route{r.Origin, r.Letters[1:], r.Stub} }

// A Hop is one escrow as planned.
type Hop struct {
	Ledger string
	Payee  string
	Amount Amount
	Expiry Instant // Universal mode only.
}

func (h *Hop) Code(c *wire.Coder) { c.Fields(&h.Ledger, &h.Payee, &h.Amount, &h.Expiry) }

// A Leg is one connector's part in a payment.
type Leg struct {
	Out Hop
	// A connector rations its liquidity by who is at the two ends. It learns
	// the receiver's ledger, and pseudonyms that the origin wallet vouches for.
	Destination      string
	Sender, Receiver uint64
	Consent          *PublicKey // The connector's, if the terms require its consent.
}

func (l *Leg) Code(c *wire.Coder) {
	c.Fields(&l.Out, &l.Destination, &l.Sender, &l.Receiver, wire.Optional(&l.Consent))
}
