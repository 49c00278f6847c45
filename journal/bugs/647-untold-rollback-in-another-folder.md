# 647. Payments that were received during a rollback change in history after a theft, if the wallet's folder does not show the rollback

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: a tester of the fixes
- Tests: `TestTheUnrecordedHistoryIsFixedOnceAtTheUpgrade`, `TestOnlyWhatWasListedBeforeRecordsStandsDespiteATheft`

**How it shows.** As [bug 516](516-rollback-and-theft-rewrite-history.md), where the earlier release ran in another folder and the operator does not create `rolled-back`, or where `seen.json` is lost.
The mirror image is a forgery that is believed, because `choices.json` was removed or `rolled-back` was created during a stop that was no rollback.

**Promise broken.** History lists each payment for good.

**Cause.** These two runs leave the same ledger, the same directory and the same disk, since a thief has the very key that an honest payment uses.

| | First run | Second run |
|---|---|---|
| 1 | This release stops, at cursor 5. Its folder is put aside | This release stops, at cursor 5 |
| 2 | An earlier release runs, and accepts an honest payment at 11 | A thief forges a letter, and claims its escrow at 11 |
| 3 | The key is reported as stolen since before 11 | The key is reported as stolen since before 11 |
| 4 | This release starts with its folder, at 20 | This release starts with its folder, at 20 |
| The escrow is | a payment | no payment |

The time of the report is the same in both, so that would not help. The second run is a row of `TestWhatAnEarlierReleaseListedStandsDespiteATheft`. Without more evidence, the wallet does not believe the escrow.

**What was tried.** The operator's word, and the traces in the folder ([bug 643](643-rollback-goes-unnoticed.md)). Neither is there in this case.
With the word and no `seen.json`, the last record on the ledger could stand in for where the rollback began. That has not been built.

**The fix.** The first run can no longer happen. An earlier release cannot link to a ledger of this one, in any folder, so it lists nothing. The rollbacks that the last release had noted, or would have noticed, are carried over at the upgrade. One that it could not have noticed stays as that release would have shown it.
