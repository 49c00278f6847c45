# 706. A connector logs a loss for a payment that both ledgers have lost

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: a tester of the connector
- Tests: `TestRestoreSeeds`, `TestARepeatIsANewPaymentIfEveryHopIsLost`

**How it showed.** An atomic payment was paid out while the incoming ledger was down, and both ledgers were then restored from before it. No balance had moved, but the connector logged a loss of 50,001, in 3 runs of 3 on real processes.
Under load the same happened to universal payments whose claims were on their way, and those were put down to a slow claim.

**Cause.** The write-off rested on what the outgoing ledger had said before its own restore.

**The fix.** The outgoing slot is read again before an escrow that is gone is reported, whether a `Probe` or a claim has found that. If the payment is gone there too, it is taken out of the earnings altogether.

**What it costs.** One read for each write-off. The log waits for the outgoing ledger's answer. If that ledger is restored only afterwards, the loss was true when it was logged, and it stayed in the earnings until [bug 836](836-loss-outlives-its-payout.md) was fixed.

**The tests.** Both fail without the fix. The case that first showed it was rerun, with no loss and no earnings.
In three runs under load, each with three restores of both ledgers, all eight losses that were logged were true, and none was missed.

**Since then,** [reconciling](../reconciling.md) has replaced this fix, and its tests.
