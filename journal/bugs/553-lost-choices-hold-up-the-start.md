# 553. After a restore, one customer's lost choices keep the whole wallet from starting

- State: fixed
- Class: E
- Takes: a hostile customer and an operator's act
- Found by: a tester of the fixes
- Tests: `TestNoWithdrawnChoiceComesBackToLifeInANewEra`, `TestInANewEraTheProviderConfirmsForLaterOffersAlone`

**How it showed.** A customer has an open offer in the backup, and makes 5,000 choices afterwards. After the restore the wallet is not ready, for anybody, for 20 s. The last release took 0.1 s.

**Promise broken.** Whoever sends a lot slows only itself.

**Cause.** The fix of [bug 517](517-old-note-after-time-put-back.md), before it was released, filled a slot for every lost choice before it took the choice for saved. The start waits for the choices of those who have open offers.

**The fix.** The choice is saved with the first slot. The rest are filled in the background, one at a time for the whole wallet, in turn by account (`fillSlots`). A stop does not wait for them, and the next start goes on.

**What it costs.** Until the slots are filled, only the note's list and its time protect a new choice from an old copy of the note: see [bug 554](554-note-and-choice-never-seen-together.md).

**The tests.** The test fails without the fix, and passes with it. On real processes the wallet was ready after 0.2 s, in one run.

**Since then.** The mechanism of this fix has been replaced, and its test went with it. The list above has [what covers the bug now](../replaced-tests.md).
