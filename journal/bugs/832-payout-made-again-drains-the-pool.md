# 832. Payouts that are made again have other customers refused as over the limit

- State: fixed
- Class: E
- Takes: an operator's act
- Found by: a tester of the fix of bug 792
- Tests: `TestAConfirmedPaymentIsPaidOnceOnEveryHopAfterARestore`, `TestRestoreSeeds`, `TestAnEscrowThatAsksForAFortuneIsNotPassedOnAfterARestore`

**How it showed.** Both ledgers were restored, and 25 payouts that came to half the connector's account were made again. With 500,000 free, another customer's payment of 200,000 waited 29 s and was refused as `over_limit`, three times running.
The fix of [bug 792](792-held-in-one-backup-only.md) brought this, and no release has it.

**Cause.** Such a payout counted as held since its incoming escrow was first prepared, which probably used up the allowance for prompt payments. A trial build that counted from the present did not show the bug.

**The fix.** These payouts are no longer made ([bug 831](831-restart-taken-for-a-restore.md)).

**The test** is that of bug 831, and checks only that none is made. On real processes the same customer is now paid at once, three times of three.

**Since then,** [reconciling](../reconciling.md) has replaced this fix, and its tests.
