# 775. Dust whose memo names a bill's completion stops every bill of a wallet

- State: fixed
- Class: D
- Takes: a hostile stranger
- Found by: a tester of the fixes
- Tests: `TestACompletionIsNotTakenForABillsTerms`, `TestAnAnswerThatFailsIsGivenAgain`

**How it showed.** Somebody made a bill and completed it. Forty accounts then offered 1 JPY each with the memo `open-payments/ID completed`. All 42 honest payments to another account's bills were refunded at their deadlines. This came with the fix of [bug 773](773-bills-lost-with-the-disk.md), and is in no release.

**Promise broken.** One party's flood slows nobody else (P52).

**Cause.** The slot for the terms of the bill `ID completed` had the same name as the slot for the completion of the bill `ID`. The wallet failed to read that mark as terms. One offer's error then ended the pass over all offers, for up to a second.

**The fix.** The two names now start differently, so no ID can make them meet. An offer that meets an error is put aside for a second, and the pass goes on.

**What it costs.** The slots' names have changed, and no release wrote the old ones. An offer that meets a passing error now waits the whole second, where other news could bring its retry sooner.

**The tests.** Each fails without its half of the fix, and passes with it.

On real processes the same attack now leaves all 42 honest payments paid, the slowest in 0.24 s.

**Since then.** The mechanism of this fix has been replaced, and some of its tests went with it. The list above has [what covers the bug now](../replaced-tests.md).
