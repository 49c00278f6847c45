# 552. A plain restore loses a confirmed choice to accept automatically

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: a tester of the fixes
- Tests: `TestNoWithdrawnChoiceComesBackToLifeInANewEra`, `TestInANewEraTheProviderConfirmsForLaterOffersAlone`

**How it showed.** A customer chooses to be asked, and the ledger is backed up. It then chooses to accept 33 times, or once before an upgrade and once after. The ledger is restored, with the wallet's disk as it is. The customer is asked, and a payment is refunded. The last release kept the choice.

**Promise broken.** After a restore the wallet saves again the choices that the ledger has lost.

**Cause.** The fix of [bug 517](517-old-note-after-time-put-back.md), before it was released, took a choice that was not on the note's list for one that came after the note. But the list is short, and lacks what an earlier release or a lost disk saw.

**The fix.** The note says since when its list is whole (`Chosen.Unseen`). A choice from before that is judged by number and time, as the last release judged all.

**What it costs.** A field in `chosen.json`. An old note is then believed against such a choice, which widens [bug 554](554-note-and-choice-never-seen-together.md).

**The tests.** Each of the test's four cases fails without the fix, and passes with it. Both first cases were rerun once on real processes, and the choice was kept.

**Since then.** The mechanism of this fix has been replaced, and its test went with it. The list above has [what covers the bug now](../replaced-tests.md).
