# 643. A wallet does not notice a rollback that its data folder shows, so a theft's report changes history

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: a tester of the fixes
- Tests: `TestTheUnrecordedHistoryIsFixedOnceAtTheUpgrade`, `TestOnlyWhatWasListedBeforeRecordsStandsDespiteATheft`

**How it showed.** As [bug 516](516-rollback-and-theft-rewrite-history.md), where the operator goes back in the same folder and does not create `rolled-back`. Two payments become transfers.

**Promise broken.** History lists each payment for good.

**Cause.** The wallet relied on the operator's word alone. But the earlier release starts only if `choices.json` is removed, and every release that writes `seen.json` leaves that file.

**The fix.** A wallet that finds `seen.json`, and no `choices.json` or one of the earlier format, creates `rolled-back` itself and logs that (`noticeRollback`).

**What it costs.** An operator who removes the file for another reason has the wallet believe what settled during that one stop. See [bug 647](647-untold-rollback-in-another-folder.md).

**The tests.** The test fails without the fix, and passes with it. The case that first showed the bug was rerun once on real processes, and came out right.

**Since then.** The mechanism of this fix has been replaced, and its test went with it. The list above has [what covers the bug now](../replaced-tests.md).
