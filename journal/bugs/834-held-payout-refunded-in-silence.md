# 834. A universal payout that a restore holds again, and that then expires, is never logged

- State: fixed
- Class: E
- Takes: an operator's act
- Found by: a tester of the fix of bug 792
- Tests: `TestAConfirmedPaymentIsPaidOnceOnEveryHopAfterARestore`, `TestRestoreSeeds`

**How it showed.** Three universal payouts were held in the backup of the receiver's ledger, and were accepted afterwards. After the restore nobody accepted them again, so they expired.
The connector kept 3,000 and logged nothing, though the page of [bug 830](830-lost-payout-not-made-again.md) said that it would.

**Cause.** The connector left a held payout be, and did not look again when it settled, since its forward had ended.

**The fix.** It looks again when a doubted payout settles. **Only the silence is fixed:** the connector still keeps the money, which is bug 830.

**The test** fails without the fix. On real processes all three are now logged.

**Since then,** [reconciling](../reconciling.md) has replaced this fix, and its tests.
