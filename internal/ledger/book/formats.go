package book

import (
	"example.com/relay/internal/ledger/reconcile"
	"example.com/relay/protocol/wire"
)

// NamingVersion is that of the entry and the row that name the wallet.
const NamingVersion = 2

// RestoredVersion is that of Restored.
const RestoredVersion = 3

func init() {
	wire.Stored[Entry]("ledger entry", RestoredVersion+1)
	wire.Stored[Batch]("ledger log entry", 1)
	// These two have version 2, and stand where an entry or the totals would. So an earlier release stops at them, and says to upgrade it.
	wire.Stored[NamingBatch]("ledger log entry that names the wallet", NamingVersion)
	wire.Stored[savedWallet]("ledger wallet", NamingVersion)
	wire.Stored[Restored]("ledger log entry or row that notes a restore", RestoredVersion)
	wire.Stored[savedSkips]("ledger skips", 1)
	wire.Stored[savedAccount]("ledger account", 1)
	wire.Stored[reconcile.Window]("ledger lost window", 1)
	wire.Stored[reconcile.Item]("ledger break", 1)
	wire.Stored[totals]("ledger totals", 1)
}
