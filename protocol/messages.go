package protocol

import "example.com/relay/protocol/wire"

// Every message is registered under its number in the Envelope. relay.proto is generated from them.

func init() {
	// Ledgers and notaries keep these as rows of their own.
	wire.Stored[Charter]("charter", 1)
	wire.Stored[Escrow]("held escrow", 2)
	wire.Stored[Seal]("seal", 1)
}
