# 1246. A grant or a bill that is confirmed soon after a restore is spent or paid twice

- State: fixed
- Class: A
- Takes: a restore, and a confirmation before the wallet has counted what reconciling put back
- Found by: the attack on eras
- Tests: `TestGrantsAndBillsCountWhatReconcilingPutsBack`

**How it showed.** On real processes, a grant with a limit of 1.50 paid 1.02 in the lost window. Its holder confirmed it while a connector had yet to report, and it paid 1.02 again.
A bill for 100 that was paid in the lost window, and confirmed as soon as its wallet was ready, took another 100.

**Cause.** A reinstated payment is counted in the background, and a confirmation did not wait for that. The guide's advice to wait covered only `--all`, and a holder cannot see how far the ledger has come.

**The fix.** A confirmation waits up to 5 s for the ledger to open, and is otherwise refused as `unavailable`. It then counts all that the ledger has, before it lifts any suspension.

A hop that is put back after the ledger has opened was [bug 2405](2405-a-late-hop-exceeds-a-limit.md).
