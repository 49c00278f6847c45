# 780. A connector logs no loss when a restore takes back a payment that its own disk does not have

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: a developer of the connector
- Tests: `TestAConnectorWithoutItsDiskListsAndReportsWhatARestoreTakesBack`, `TestLedgersReconcileUnderLoad`

**The fix.** Each payout now carries a sealed note of its incoming escrow, so the outgoing ledger is the witness. A restored ledger asks every connector to check its hops, and the lost one is put back, or is listed as a break and logged. Nothing rests on the connector's disk. See [reconciling](../reconciling.md). The rest of this page is from before it.

**How it shows.** This is what remains of [bug 709](709-older-payments-taken-back.md). The incoming ledger is restored from before a payment, and the connector has no note of that payment. No loss is logged, though the balances that it shows are right.
The test shows it for a connector that has lost its disk. By reading, the same holds for a payment that:

- ended in the last second before the connector crashed, or was not yet on the disk at a power cut, or met a full disk;
- ended while the connector was down, or under an earlier release;
- is over a million payments old. The earnings then keep it, and the log says that there may be earlier losses if the oldest page has one.

**Promise broken.** P49: a connector logs each loss with its cause.

**Cause.** Neither the restored ledger nor the connector has a trace of the incoming escrow.

**What was tried.** The fix of bug 709 is the attempt, and these cases are beyond it. The only other witness is the outgoing ledger. Its escrow does not name the incoming ledger or amount, and with consents its slot's key hides the incoming escrow's ID.
So with the connector's disk lost, nothing that it can read says what was lost.
The log of lost payouts ([bug 792](792-held-in-one-backup-only.md)) does not help, since what it remembers is in memory alone.

**A way to fix it.** A sync before each payment is forwarded would cover crashes and downtime, and put a disk in the path of every payment. To cover a lost disk, the outgoing escrow would have to carry a sealed note of the incoming one, which changes the protocol. Neither has been built.
