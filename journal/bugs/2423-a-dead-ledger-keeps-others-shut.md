# 2423. One dead ledger keeps every restored ledger shut until a waiver

- State: open
- Class: D
- Takes: operator's act (restore)
- Found by: a review
- Tests: `TestARestoredLedgerOpensThoughAnUnrelatedOneIsDown`

**How it shows.** This is item K23 of a review. With ledger C down, a restored ledger A stays shut, waiting for the connector from B to C. Its status has the command that ends the wait, as `waiver`.

**Why it must wait.** Nobody who is up can tell that C is unrelated. A connector may have paid out on C for a hop that A has lost, and it keeps no record of its own.
If A opened, a repeat of that order would pay twice. If it opened only for new keys, the sender could spend the money that the restore gave back, and an honest connector would be unpaid. Only an operator can take that risk.

**What was tried.** The way out is safe for keys: see [bug 2404](2404-a-waiver-lets-a-key-pay-again.md). To expel C now also ends a connector's wait for it.
A fix would need each connector to sync a record of every payment somewhere other than that payment's ledgers.
