# 6010. A restore loses the deposits, withdrawals, transfers and payments within one ledger that came after its backup

- State: open
- Class: A
- Takes: a restore from a backup
- Found by: a review (K1)
- Tests: `TestCashAndPaymentsWithinOneLedgerOutlastARestore`

**How it shows.** Whatever was confirmed after the backup, and left no hop on another ledger, is gone. So is the party data that was recorded in that time. In the test a deposit of 500, a withdrawal of 300 and a payment of 100 are confirmed, and all four balances are as before them after the restore.
The restore names the lost window, and the wallet halts until its provider has [repeated what it can](../../docs/guides/provider.md#after-the-ledger-is-restored) from its own records.

**Cause.** Only the ledger's own disks hold these changes. Reconciling brings a payment back from its other hops, and these have none.

**What to try.** Save each entry outside the ledger's replicas before confirming it, and replay those entries at a restore. That costs a round trip with each commit, and would mend [bug 2412](2412-a-ledger-that-went-back-serves-on.md) too.
