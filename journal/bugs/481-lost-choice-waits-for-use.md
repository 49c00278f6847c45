# 481. A choice that a restore has lost is saved again only when its account is next used

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: a tester of the fixes
- Tests: `TestNoWithdrawnChoiceComesBackToLifeInANewEra`, `TestInANewEraTheProviderConfirmsForLaterOffersAlone`

**How it showed.** A ledger was restored, and its wallet lost its disk some time later. An account that nobody had read in between was back to accepting automatically, and was paid unasked.

**Cause.** The fix of [bug 393](393-restore-resets-choices.md) compared a note with the ledger only when the account's choice was needed.

**The fix.** After each start the wallet reads the choice of every account that it has a note of, 16 at a time, and saves those that are lost.

**What it costs.** A few reads of the ledger at each start for each account that has chosen. Nothing waits for them. A choice that the ledger refuses, as when its disk is full, is tried again at its account's next use or at the next start. To lose the wallet's disk before that is [bug 398](398-restore-with-no-witness.md).

**The tests.** The test failed without the fix, and passes with it. So did the case on real processes.

**Since then.** The mechanism of this fix has been replaced, and its test went with it. The list above has [what covers the bug now](../replaced-tests.md).
