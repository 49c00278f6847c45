# 2423. One dead ledger keeps every restored ledger shut until a waiver

- State: open
- Class: D
- Takes: operator's act (restore)
- Found by: a review
- Tests: `TestARestoredLedgerOpensThoughAnUnrelatedOneIsDown`

**How it shows.** This is item K23 of a review. With ledger C down, a restored ledger A stays shut, waiting for the connector from B to C. Its status has the command that ends the wait, as `waiver`.

**Why it waits.** Nobody who is up can tell that C is unrelated. A connector may have paid out on C for a hop that A has lost, and it keeps no record of its own.
If A opened, a repeat of that order would pay twice. If it opened only for new keys, the sender could spend the money that the restore gave back, and an honest connector would be unpaid. Only an operator can take that risk.

**What was tried.** The way out is safe for keys: see [bug 2404](2404-a-waiver-lets-a-key-pay-again.md). To expel C now also ends a connector's wait for it.

**The fix of [2411](2411-reconciling-misses-hops.md) widened it.** Once a connector has restarted, even a dead ledger on which no connector has an account keeps a restored one shut. An independent trial showed that in 2 runs of 2, and that to expel it works. That fix stays, since it ended a loss of money.

**An independent review** found our argument too strong. We had claimed that a fix needs a record of every payment. But a connector could list each ledger in its signed entry before it first trades there, and only those need be awaited. That is not built.

**It needs a new feature.** Only the offline identity signs an entry, and a connector now adds a pair with a reload. So every new ledger would need that key, and a connector would have to wait until its entry had spread before it traded there.
The entry's features have room for 32 items, and no entry could speak for trades before the upgrade. We also looked at awaiting only the connectors that have an account in the backup, but an account can have been opened in the lost window.
