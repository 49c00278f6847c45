package windup

import (
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

func init() {
	wire.Register[Inquiry](182)
	wire.Register[Testimony](183)
	wire.Register[Exhibit](189)
	wire.Stored[ruling]("notary ruling", 1)
	wire.Stored[Part]("notary's part in agreeing on a ruling", 1)
}

// An Inquiry asks a frozen member what its disk holds of a payment.
type Inquiry struct {
	Terms     protocol.Terms
	Round     protocol.Hash // Never used before.
	Leans     bool          // If not, it takes back any Testimony that did.
	Needs     uint64        // The set of members for whose yes it would like an Exhibit.
	Undecided bool          // The sender has yet to rule, and may need those that have to go on backing what others do.
}

func (m *Inquiry) Code(c *wire.Coder) { c.Fields(&m.Terms, &m.Round, &m.Leans, &m.Needs, &m.Undecided) }

// A Testimony answers an Inquiry. What it says of the disk holds for as long as the sender's life lasts.
type Testimony struct {
	Committee protocol.CommitteeID
	Payment   protocol.PaymentID
	Round     protocol.Hash
	Life      protocol.Hash // The nonce of the sender's.

	Lost       bool            // Its store lacks what it once had, so the rest says nothing.
	Filed      bool            // It has ruled, or one of its pages has a verdict.
	Acceptance *protocol.Proof // If that is to execute, or it has none and observed yes.

	Signature *protocol.Signature // On its own ruling, once it has one.
	Leans     bool                // It has waited long enough for the silent members, and will not rule to execute until it has taken this back.
	Clear     bool                // Its disk shows that it has signed nothing towards an abort.
	Part      Part                // Whenever that grows it is also sent unasked, with no Round.
}

func (m *Testimony) Code(c *wire.Coder) {
	c.Fields(&m.Committee, &m.Payment, &m.Round, &m.Life, &m.Lost, &m.Filed, wire.Optional(&m.Acceptance), wire.Optional(&m.Signature), &m.Leans, &m.Clear, &m.Part)
}

// A Part is all that a member has said towards agreeing on a ruling. It is sent only once it is on that member's disk.
type Part struct {
	Rounds     []byte
	Acceptance *protocol.Proof // If the member has seen it.
}

func (p *Part) Code(c *wire.Coder) { c.Fields(&p.Rounds, wire.Optional(&p.Acceptance)) }

// known reports whether a member's own disk holds anything of the payment. Its testimony is nil if it cannot read that.
func (t *Testimony) known() bool { return t == nil || t.Filed || t.Acceptance != nil }

// An Exhibit is an entry from its sender's last blocks, in which a member that cannot testify has signed a yes.
type Exhibit struct {
	Committee protocol.CommitteeID
	Entry     []byte
	Epoch     protocol.Hash // Of the votes that it carries.
}

func (m *Exhibit) Code(c *wire.Coder) { c.Fields(&m.Committee, &m.Entry, &m.Epoch) }

// A ruling is the one verdict that a member will ever sign for a payment, outside its pages.
type ruling struct {
	Acceptance *protocol.Proof // Nil for an abort.
}

func (r *ruling) Code(c *wire.Coder) { c.Fields(wire.Optional(&r.Acceptance)) }

func (r *ruling) leaf(id protocol.PaymentID) protocol.Leaf {
	return protocol.Leaf{Payment: id, Execute: r.Acceptance != nil, Acceptance: r.Acceptance}
}
