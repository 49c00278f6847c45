package protocol

import "example.com/relay/protocol/wire"

// Every message is registered under its number in the Envelope. relay.proto is generated from them.

func init() {
	wire.Register[Unknown](90)

	// Ledgers and notaries keep these as rows of their own.
	wire.Stored[Charter]("charter", 1)
	wire.Stored[Escrow]("held escrow", 1)
	wire.Stored[Seal]("seal", 1)
}

// Unknown answers a message whose number the reader does not know. The link stays up.
type Unknown struct{ Number uint64 }

func (m *Unknown) Code(c *wire.Coder) { c.Fields(&m.Number) }
