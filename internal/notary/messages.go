package notary

import (
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file is what the members of a committee say to each other.

func init() {
	wire.Register[Founding](110)
	wire.Register[Stranger](111)
	wire.Register[Renewal](112)
	wire.Register[Packet](113)
	wire.Register[Entry](114)
	wire.Register[Endorsement](115)
	wire.Register[Batch](116)
	wire.Register[Countersignature](117)
	wire.Register[Outcome](118)
	wire.Register[Fetch](119)
	wire.Register[Piece](120)
}

// Within starts every message about a committee that is running.
type Within struct{ Committee protocol.CommitteeID }

func (w *Within) Code(c *wire.Coder)           { c.Fields(&w.Committee) }
func (w *Within) within() protocol.CommitteeID { return w.Committee }

// Founding carries the sender's signature on a founding record, or everyone's.
type Founding struct {
	Committee protocol.Committee
	Grants    []protocol.Grant // Only with everyone's: the directory may no longer have them.
	Founders  []protocol.Vote
}

func (m *Founding) Code(c *wire.Coder) {
	c.Fields(&m.Committee, wire.List(&m.Grants), wire.List(&m.Founders))
}

// Stranger says that the sender knows of no such committee. It asks for a Founding.
type Stranger struct{ Within }

// Renewal is the sender's signature on a charter.
type Renewal struct {
	Within
	Until     protocol.Instant
	Signature protocol.Signature
	Reply     bool // The sender lacks the others' signatures.
}

func (m *Renewal) Code(c *wire.Coder) { c.Fields(&m.Within, &m.Until, &m.Signature, &m.Reply) }

// A Packet is from one member's Log to another's.
type Packet struct {
	Within
	Data []byte
}

func (m *Packet) Code(c *wire.Coder) { c.Fields(&m.Within, &m.Data) }

// A Finding is what a member observed of a payment. Only Accepted is a yes.
type Finding uint8

const (
	Lapsed   Finding = iota // The deadline passed with nothing from the receiver.
	Accepted                // The receiver's acceptance came in time.
	Declined                // The receiver's refusal came first.
)

// An Observation is a payment's terms with a finding. The mode and the committee
// are implied, so there is no way to put another committee's payment to this one.
type Observation struct {
	Deadline  protocol.Instant
	Receiver  protocol.PublicKey
	Details   protocol.Hash
	Finding   Finding
	Signature protocol.Signature // The receiver's, unless Lapsed.
}

func (o *Observation) Code(c *wire.Coder) {
	c.Fields(&o.Deadline, &o.Receiver, &o.Details)
	wire.Enum(c, &o.Finding, Declined)
	if o.Finding != Lapsed {
		c.Fields(&o.Signature)
	}
}

// Observe pairs terms with a finding.
func Observe(t *protocol.Terms, finding Finding, signature protocol.Signature) Observation {
	return Observation{t.Deadline, t.Receiver, t.Details, finding, signature}
}

// Payment names the payment that was observed.
func (o *Observation) Payment(committee protocol.CommitteeID) protocol.PaymentID {
	terms := protocol.Terms{Mode: protocol.Atomic, Committee: committee, Deadline: o.Deadline, Receiver: o.Receiver, Details: o.Details}
	return terms.ID()
}

// Verdict is the verdict that the observation argues for.
func (o *Observation) Verdict(id protocol.PaymentID) protocol.Verdict {
	if o.Finding == Accepted {
		return protocol.Verdict{Payment: id, Execute: true, Signature: o.Signature}
	}
	return protocol.Verdict{Payment: id}
}

// lapsed returns the same terms with nothing from the receiver.
func (o Observation) lapsed() Observation {
	o.Finding, o.Signature = Lapsed, protocol.Signature{}
	return o
}

func (o *Observation) check(id protocol.PaymentID) protocol.Check {
	if o.Finding == Accepted {
		return protocol.Check{Key: o.Receiver, Hash: id.Acceptance(), Signature: o.Signature}
	}
	return protocol.Check{Key: o.Receiver, Hash: id.Decline(), Signature: o.Signature}
}

// An Entry is what one member puts into the log. It goes to every member, so
// that whichever of them proposes next can include it.
type Entry struct {
	Within
	Member int
	// Life counts the member's starts. An entry with a Nonce begins the next
	// life, and no entry of an earlier one counts after that.
	Life  uint64
	Nonce protocol.Hash
	// Seen is the author's height, and History the digest of its log up to there. The entry counts
	// only in a log that began so. The digest of an empty log is zero, and every log began with that.
	Seen    uint64
	History protocol.Hash

	Renew        protocol.Instant // How far the member would have the charter reach.
	Flushed      uint64           // The log has counted all that the member had observed when this epoch began.
	Observations []Observation
	Sealed       []Sealed

	Signature protocol.Signature
}

func (e *Entry) Code(c *wire.Coder) { c.Fields((*unsigned)(e), &e.Signature) }

// Digest is what the entry's author signs.
func (e *Entry) Digest() protocol.Hash { return protocol.Digest("log entry", (*unsigned)(e)) }

type unsigned Entry

func (e *unsigned) Code(c *wire.Coder) {
	c.Fields(&e.Within, &e.Member, &e.Life, &e.Nonce, &e.Seen, &e.History, &e.Renew, &e.Flushed, wire.List(&e.Observations), wire.List(&e.Sealed))
}

// An Endorsement is the sender's signature on the ordinary seal of a page.
type Endorsement struct {
	Within
	Page      uint64
	Signature protocol.Signature
	Reply     bool // The sender lacks the others' signatures.
	// The page's own, so that a member that has another can tell why the signature is of no use.
	Height  uint64
	History protocol.Hash
}

func (m *Endorsement) Code(c *wire.Coder) {
	c.Fields(&m.Within, &m.Page, &m.Signature, &m.Reply, &m.Height, &m.History)
}

// A Batch is the collector's request for every member's signature on some verdicts.
type Batch struct {
	Within
	Epoch   uint64
	History protocol.Hash // The digest of the log up to the epoch.
	Hurry   bool          // Recent batches have failed, so the log should not wait for this one.
	Deputy  int           // The member who also gathers the signatures, or 0 for none.
	Scribe  int           // The member who hands the seal to the log.
	Items   []Item
}

func (m *Batch) Code(c *wire.Coder) {
	c.Fields(&m.Within, &m.Epoch, &m.History, &m.Hurry, &m.Deputy, &m.Scribe, wire.List(&m.Items))
}

// An Item is a Submit, passed on.
type Item struct {
	Observation
	Ledgers []string
}

func (i *Item) Code(c *wire.Coder) { c.Fields(&i.Observation, &i.Ledgers) }

// A Countersignature answers a Batch with the sender's vote on its unanimous seal, or with none.
type Countersignature struct {
	Within
	Root      protocol.Hash
	Signed    bool
	Signature protocol.Signature
}

func (m *Countersignature) Code(c *wire.Coder) { c.Fields(&m.Within, &m.Root, &m.Signed, &m.Signature) }

// An Outcome is a Batch's seal. With no votes, it says that the collector has given up.
type Outcome struct {
	Within
	Seal protocol.Seal
}

func (m *Outcome) Code(c *wire.Coder) { c.Fields(&m.Within, &m.Seal) }

// Sealed is a unanimous seal with all that it covers, as it goes into the log.
type Sealed struct {
	Seal         protocol.Seal
	History      protocol.Hash // Of its Batch.
	Observations []Observation
}

func (s *Sealed) Code(c *wire.Coder) { c.Fields(&s.Seal, &s.History, wire.List(&s.Observations)) }

// A Fetch asks for a piece of a snapshot. With a Page, it asks for the pages
// from that one down to the one above After; with a Height, for that checkpoint
// from byte After on; with neither, for the list of checkpoints.
type Fetch struct {
	Within
	Height, Page, After uint64
}

func (m *Fetch) Code(c *wire.Coder) { c.Fields(&m.Within, &m.Height, &m.Page, &m.After) }

// A Piece answers a Fetch.
type Piece struct {
	Fetch
	Checkpoints []Checkpoint
	Data        [][]byte
}

func (m *Piece) Code(c *wire.Coder) { c.Fields(&m.Fetch, wire.List(&m.Checkpoints), &m.Data) }

// A Checkpoint describes the encoding of the count at a height.
type Checkpoint struct {
	Height uint64
	Size   int
	Digest protocol.Hash
}

func (k *Checkpoint) Code(c *wire.Coder) { c.Fields(&k.Height, &k.Size, &k.Digest) }
