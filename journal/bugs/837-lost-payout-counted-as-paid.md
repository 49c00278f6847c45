# 837. After a restore, a connector's earnings count lost payouts as paid, omit some receipts, and count some payments twice

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: a tester of the core
- Tests: `TestAConnectorsEarningsStartAgainInANewEra`, `TestRestoreSeeds`

**How it showed.** Ledger B was restored twice under load, on real processes. The connector's account there was down by 8,872, and its earnings said 189,271. On A it was up by 7,253, and they said 532. No money is lost.

**Cause.** Nothing took a payout off the books when it was logged as lost. If the connector had never seen that payout execute, it had not booked what it was paid for it either.
And a payment that was forwarded again, after both ledgers were restored, was booked again.

**The fix.** With the line in the log, the payout comes out of the earnings and its receipt goes in. It is then followed as in [bug 836](836-loss-outlives-its-payout.md), so it counts again if a later backup brings it back.
A second forward takes over the first one's booking. Each part of a booking is now made and undone at most once. This decides nothing but the earnings.

**What it costs.** The margin includes money that the connector has kept and owes, and a payment by hand does not lower it. Lost payouts share the 4,096 places of bug 836.
A lost payout that is [not logged](830-lost-payout-not-made-again.md) still counts as paid.

**The tests.** The first and the last fail without the fix. The others check that nothing is taken off twice.
On real processes, with the same load and restores, the earnings now match both accounts exactly. In some runs that restored both ledgers they were still off by a payment: see [bug 838](838-refunded-payout-paid-after-a-restore.md).

**Since then,** [reconciling](../reconciling.md) has replaced this fix, and its tests.
