# 622. A connector that starts without its disk and without a pair never logs that pair's losses

- State: fixed
- Class: E
- Takes: an operator's act
- Found by: a tester of the core
- Tests: `TestALossOnALedgerThatItHasForgottenIsReported`

**How it showed.** A connector was down for longer than its `downtime`, and missed a claim. It started with an empty disk, and an older file in which no pair named the outgoing ledger. It logged no loss, even after the pairs were put back. That showed in 4 runs of 4. The money was lost in any case.

**Cause.** It sought claims on every ledger, but losses only on those that it had chosen.

**The fix.** It also asks the other ledgers about its expired escrows, and any that it takes up later. Each is asked about one escrow at a time, and nothing waits for it, since most never answer. [Bug 623](623-loss-on-a-silent-forgotten-ledger.md) is what remains.

**What it costs.** It keeps up to 16,384 expired escrows for each ledger in memory. A ledger on which it has no pair can raise a false alarm with the help of a sender, so the log names the ledger whose word it is.

**The tests.** The test fails without the fix. The case that first showed it was rerun once on real processes, and logged the loss once.
