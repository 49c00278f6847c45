# 831. A connector takes a restart of the incoming ledger for its restore, pays again, and loses the money

- State: fixed
- Class: A
- Takes: an operator's act
- Found by: a tester of the fix of bug 792
- Tests: `TestAConfirmedPaymentIsPaidOnceOnEveryHopAfterARestore`, `TestRestoreSeeds`, `TestAnEscrowThatAsksForAFortuneIsNotPassedOnAfterARestore`

**How it showed.** Ledger A had been restored once, earlier. Eight payments went from A to B, and A was restarted cleanly. Then B was restored before their deadline, and A after it.
The connector paid all eight again and lost 8,000, against P2. The fix of [bug 792](792-held-in-one-backup-only.md) brought this, and no release has it.

**Cause.** The connector paid again if the incoming escrow had come through any setback. The first change of leader after a restore counts as one, however late it comes, in case it hides another restore. That is harmless as a reason to read a ledger again, but not as a reason to pay.

**The fix.** The connector no longer makes a payout again once its incoming escrow has executed. That reopens bug 792.

**The test** fails without the fix. On real processes the same steps now cost the connector nothing, with the restart 3 s and 615 s after the earlier restore.

**Since then,** [reconciling](../reconciling.md) has replaced this fix, and its tests.
