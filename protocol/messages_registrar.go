package protocol

import "example.com/relay/protocol/wire"

// This file is what a ledger leaves with its registrars: a few notaries, whose disks do not go back when its own do.

func init() {
	wire.Register[Lodge](136)
	wire.Register[Recall](137)
	wire.Register[Attested](138)
}

// A Lodge has a registrar keep a later head, in place of After or of an earlier one from the same reign.
// If the registrar has any other, or there is no Head, it answers with a Witness.
type Lodge struct {
	Head  *SignedHead
	After Head // What the registrar last showed to this leader.
}

func (m *Lodge) Code(c *wire.Coder) { c.Fields(wire.Optional(&m.Head), &m.After) }

// A Recall asks for a demotion to be lifted, though the ledger's log cannot yet say so. With Without zero, it asks whether that has never been done.
type Recall struct {
	Nonce   uint64
	Ticket  uint64 // Names the demotion.
	Without uint64 // A digest of the voters that have fallen silent. A ticket is recalled for only one such set.
	// Incarnation is the asker's, and no earlier process of that replica can recall the ticket afterwards.
	// It is zero from a leader that opens the ticket. A registrar answers nobody else about one that it does not know.
	Incarnation uint64
}

func (m *Recall) Code(c *wire.Coder) { c.Fields(&m.Nonce, &m.Ticket, &m.Without, &m.Incarnation) }

// Attested is a registrar's yes to a Recall, once that is on its disk. It sends no other answer.
type Attested struct{ Nonce uint64 }

func (m *Attested) Code(c *wire.Coder) { c.Fields(&m.Nonce) }
