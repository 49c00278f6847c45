package book

import "example.com/relay/protocol/wire"

func init() {
	wire.Stored[Batch]("ledger log entry", 1)
	wire.Stored[savedAccount]("ledger account", 1)
	wire.Stored[totals]("ledger totals", 1)
}
