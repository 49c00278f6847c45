package notary

import (
	"example.com/relay/internal/protocol"
	"example.com/relay/internal/wire"
)

// This file is what the members of a committee say to each other.

func init() {
	wire.Register[Founding](110)
	wire.Register[Stranger](111)
	wire.Register[Renewal](112)
	wire.Register[Packet](113)
	wire.Register[Entry](114)
	wire.Register[Endorsement](115)
}

// Within starts every message about a committee that is running.
type Within struct{ Committee protocol.CommitteeID }

func (w *Within) Code(c *wire.Coder)           { c.Fields(&w.Committee) }
func (w *Within) within() protocol.CommitteeID { return w.Committee }

// Founding carries the sender's signature on a founding record, or everyone's.
type Founding struct {
	Committee protocol.Committee
	Founders  []protocol.Vote
}

func (m *Founding) Code(c *wire.Coder) { c.Fields(&m.Committee, wire.List(&m.Founders)) }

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
	if wire.Enum(c, &o.Finding, Declined); o.Finding != Lapsed {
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
	return protocol.Check{Key: o.Receiver, Hash: id.Refusal(), Signature: o.Signature}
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
	Seen  uint64 // The author's height. It tells a second try from a late copy of the first.

	Renew        protocol.Instant // How far the member would have the charter reach.
	Observations []Observation

	Signature protocol.Signature
}

func (e *Entry) Code(c *wire.Coder) { c.Fields((*unsigned)(e), &e.Signature) }

// Digest is what the entry's author signs.
func (e *Entry) Digest() protocol.Hash { return protocol.Digest("relay/1 entry", (*unsigned)(e)) }

type unsigned Entry

func (e *unsigned) Code(c *wire.Coder) {
	c.Fields(&e.Within, &e.Member, &e.Life, &e.Nonce, &e.Seen, &e.Renew, wire.List(&e.Observations))
}

// An Endorsement is the sender's signature on the ordinary seal of a page.
type Endorsement struct {
	Within
	Page      uint64
	Signature protocol.Signature
	Reply     bool // The sender lacks the others' signatures.
}

func (m *Endorsement) Code(c *wire.Coder) { c.Fields(&m.Within, &m.Page, &m.Signature, &m.Reply) }
