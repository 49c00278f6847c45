# 893. A bill that a restore has taken from the ledger is not written there again, and is lost with the wallet's disk

- State: open
- Class: A
- Takes: an operator's act, and later a lost disk
- Found by: a tester of the clients
- Tests: `TestABillOutlivesARestoreAndThenTheWalletsDisk`

**How it shows.** A bill is made after the ledger's backup. The ledger is restored as the guide says, and the wallet goes on serving the bill, through a restart too. Then it loses its disk. The bill's URL answers 404, and a payment to it is refunded.
Without the restore it comes back and is paid. The last release did the same.

**Promise broken.** Bills last until they expire, and confirmed data is not lost (P14, P36). The guide says that the wallet writes again what its disk knows. The page of [bug 773](773-bills-lost-with-the-disk.md) names this gap, but no open bug did.

**Cause.** `mendBills` writes again only completions, and not the terms.

**A way to fix it.** Not tried. After a restore the wallet could inscribe the terms of each bill that has not expired, with a cursor from before its first payment.
