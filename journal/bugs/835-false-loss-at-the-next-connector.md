# 835. A connector reports losses that it does not have, once the one before it pays again

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: a tester of the fix of bug 792
- Tests: `TestAConfirmedPaymentIsPaidOnceOnEveryHopAfterARestore`, `TestRestoreSeeds`, `TestAnEscrowThatAsksForAFortuneIsNotPassedOnAfterARestore`

**How it showed.** Six payments went from A through B to C, and A and B were restored. The second connector logged six losses and showed a margin of -5,994, though its accounts were up by 6. That breaks P49.
With C restored too, it kept the money and did not pay the receivers. The fix of [bug 792](792-held-in-one-backup-only.md) brought this, and no release has it.

**Cause.** By reading, the second connector wrote its incoming escrow off before the first had made it again, and did not correct its books when that came.

**The fix.** The first connector no longer makes such a payout again ([bug 831](831-restart-taken-for-a-restore.md)). So the second one's loss is real, as in the last release, and the first logs what it owes it.

**The test** is that of bug 831, and checks only that no payout is made. On real processes the second connector's margin and its accounts now agree.
If C was restored last they still did not, as in the last release: that was [bug 836](836-loss-outlives-its-payout.md).

**Since then,** [reconciling](../reconciling.md) has replaced this fix, and its tests.
