# 2404. After a waiver a repeated key pays again, and a final answer can turn into `paid`

- State: fixed
- Class: A
- Takes: operator's act
- Found by: a review
- Tests: `TestAfterAWaiverOnlyKeysThatAreProvablyNewCanPay`, `TestARepeatAfterAWaiverWaitsForTheConnectorAndPaysOnce`

**How it showed.** This is item K4 of a review. In the simulator, a repeat of a lost order was taken for a new one after its connector had been waived, and the first payment could no longer be put back.

**Cause.** A waiver opened the ledger for every key, though the absent connector may have the only trace of any of them.

**The fix.** While a waived connector is in the directory and has not reported, the leader fills no empty slot of a customer's key, unless that is a UUIDv7 from over 10 s after the restore. Other orders get `unavailable`, which is no final answer, and so do reads of them unless they were paid or have ended.
The clients' own keys are UUIDv7s. A connector that never returns would keep other keys out for good, so the operator can still take the old risk, by name, with `--unknown-keys`.

We rejected doubting only the keys of accounts that had dealt with that connector. Such dealings are just what was lost.

**Tests that were changed.** The simulator's waivers keep a connector away for good and want every order to end, so their operator now waives the keys too. So does that of one test of Open Payments. What they check is as it was.

**Cost.** After a waiver, orders with other keys wait, and those include payrolls and Open Payments.

**What remains** is [bug 2510](2510-fast-clock-key-after-waiver.md).
