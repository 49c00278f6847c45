# 644. The file `rolled-back` in a folder with no `seen.json` has the wallet believe every forgery in its history

- State: fixed
- Class: B
- Takes: a hostile member and an operator's act
- Found by: a tester of the fixes
- Tests: `TestTheUnrecordedHistoryIsFixedOnceAtTheUpgrade`, `TestOnlyWhatWasListedBeforeRecordsStandsDespiteATheft`

**How it showed.** A tester saw it by reading, and the test confirms it. With no note of the last cursor that it saw, the wallet took the rollback to have begun at cursor 0.

**Promise broken.** History lists each payment truly.

**Cause.** The fix of [bug 516](516-rollback-and-theft-rewrite-history.md), before it was released, did not tell a missing note from an empty ledger.

**The fix.** The wallet ignores the file, logs that, and removes it.

**What it costs.** The payments of such a rollback are not protected: see [bug 647](647-untold-rollback-in-another-folder.md).

**The tests.** The test fails without the fix, and passes with it.

**Since then.** The mechanism of this fix has been replaced, and its test went with it. The list above has [what covers the bug now](../replaced-tests.md).
