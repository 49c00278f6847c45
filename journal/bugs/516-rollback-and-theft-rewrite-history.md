# 516. Payments that were received during a rollback change in history at the next upgrade, if a theft of a key that covers them was reported

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: a review of the known gaps
- Tests: `TestTheUnrecordedHistoryIsFixedOnceAtTheUpgrade`, `TestOnlyWhatWasListedBeforeRecordsStandsDespiteATheft`

**How it showed.** A wallet is upgraded, rolled back, paid, and reports its key as stolen since before that payment. After the second upgrade the payment is no longer listed as one. The test stands in for the earlier release by a settled escrow that has no record.

**Promise broken.** History lists each payment for good.

**Cause.** The fix of [bug 460](460-upgrade-rewrites-history-after-a-theft.md) believes only what settled before the first upgrade. To the wallet this payment looks exactly like a forgery that was made while it was down, which it must not believe.

**The fix.** The operator says that it was a rollback, by creating `data/rolled-back` before the second upgrade, as [Versions](../../docs/operations.md#versions) now says. The wallet then lists what settled between the last cursor that it saw and this start as the earlier release did, and records it.
It notes those cursors in `seen.json` and removes the file, so that the word covers no later stop.

**What it costs.** A step for the operator, after a rollback that the earlier release already refuses unless `choices.json` is removed. A rollback to a release that keeps records needs none. A forgery from those cursors is listed as a payment, as the earlier release listed it. `seen.json` has a new field.

**Later.** The wallet now notices a rollback in its own folder ([bug 643](643-rollback-goes-unnoticed.md)). One that it neither notices nor is told of is [bug 647](647-untold-rollback-in-another-folder.md), which is open.

**The tests.** The first now supplies the operator's word, fails if the wallet ignores it, and checks that forgeries before and after are not believed. The second was written with the fix.

**Since then.** The mechanism of this fix has been replaced, and its tests went with it. The list above has [what covers the bug now](../replaced-tests.md).
