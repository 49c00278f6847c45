package book

import (
	"example.com/relay/internal/ledger/native/restore"
	"example.com/relay/protocol/wire"
)

func init() {
	wire.Stored[Entry]("ledger entry", 4)
	wire.Stored[savedWallet]("ledger wallet", 2)
	wire.Stored[savedAccount]("ledger account", 1)
	wire.Stored[restore.Window]("ledger lost window", 1)
	wire.Stored[restore.Item]("ledger break", 1)
	wire.Stored[horizon]("ledger horizon", 1)
	wire.Stored[totals]("ledger totals", 1)
	wire.Stored[basis]("ledger basis", 1)
}
