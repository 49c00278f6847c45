# 516. Payments that were received during a rollback change in history at the next upgrade, if a theft of a key that covers them was reported

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: a review of the known gaps
- Tests: `TestWhatWasListedDuringARollbackStandsDespiteATheft`, `TestTheOperatorsWordOfARollbackIsNotedOnce`

**How it showed.** A wallet is upgraded, rolled back, paid, and reports its key as stolen since before that payment. After the second upgrade the payment is no longer listed as one. The test stands in for the earlier release by a settled escrow that has no record.

**Promise broken.** History lists each payment for good.

**Cause.** The fix of [bug 460](460-upgrade-rewrites-history-after-a-theft.md) believes only what settled before the first upgrade. To the wallet this payment looks exactly like a forgery that was made while it was down, which it must not believe.

**Why the wallet cannot tell by itself.** These two runs leave the same ledger, the same directory and the same disk, since a thief has the very key that an honest payment uses.

| | First run | Second run |
|---|---|---|
| 1 | This release stops, at cursor 5. Its folder is put aside | This release stops, at cursor 5 |
| 2 | An earlier release runs, and accepts an honest payment at 11 | A thief forges a letter, and claims its escrow at 11 |
| 3 | The key is reported as stolen since before 11 | The key is reported as stolen since before 11 |
| 4 | This release starts with its folder, at 20 | This release starts with its folder, at 20 |
| The escrow is | a payment | no payment |

The time of the report is the same in both, so that would not help. The second run is a row of `TestWhatAnEarlierReleaseListedStandsDespiteATheft`. Without more evidence, the wallet does not believe the escrow.

**The fix.** The operator supplies the evidence, by creating `data/rolled-back` before the second upgrade, as [Versions](../../docs/operations.md#versions) now says. The wallet then lists what settled between the last cursor that it saw and this start as the earlier release did, and records it.
It notes those cursors in `seen.json` and removes the file, so that the word covers no later stop.

**What it costs.** A step for the operator, after a rollback that the earlier release already refuses unless `choices.json` is removed. A rollback to a release that keeps records needs none. A forgery from those cursors is listed as a payment, as the earlier release listed it. `seen.json` has a new field.

**The tests.** The first now supplies the operator's word, fails if the wallet ignores it, and checks that forgeries before and after are not believed. The second was written with the fix.
