package notary

import (
	"example.com/relay/internal/notary/committee/observe"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file is what the members of a committee say to each other.

func init() {
	wire.Register[Founding](110)
	wire.Register[Stranger](111)
	wire.Register[Renewal](112)
	wire.Register[Packet](113)
	wire.Register[Shown](116)
	wire.Register[ClosingVote](123)
	wire.Register[Retired](124)
	wire.Register[WoundUp](125)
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

// Shown is answers that the sender has put into the log, and that have not decided their payments.
type Shown struct {
	Within
	Answers []observe.Evidence
}

func (m *Shown) Code(c *wire.Coder) { c.Fields(&m.Within, wire.List(&m.Answers)) }

// A ClosingVote is the sender's signature on the latest closing.
type ClosingVote struct {
	Within
	Signature protocol.Signature
}

func (m *ClosingVote) Code(c *wire.Coder) { c.Fields(&m.Within, &m.Signature) }

// Retired says that a committee has closed every deadline, and that the sender has given up its seat.
type Retired struct{ Charter protocol.Charter }

func (m *Retired) Code(c *wire.Coder) { c.Fields(&m.Charter) }

// WoundUp says that the sender's operator has wound the committee up, so that its log will never go on.
type WoundUp struct{ Within }

// A Packet is from one member's Log to another's.
type Packet struct {
	Within
	Data []byte
}

func (m *Packet) Code(c *wire.Coder) { c.Fields(&m.Within, &m.Data) }
