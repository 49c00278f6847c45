# 517. An old disk of the wallet can undo a customer's choice about `auto-accept`, after a restore that also put the ledger's time back

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: a review of the known gaps
- Tests: `TestNoWithdrawnChoiceComesBackToLifeInANewEra`, `TestInANewEraTheProviderConfirmsForLaterOffersAlone`

**How it showed.** A customer's third choice turns automatic acceptance on, while the ledger's time is an hour ahead. A restore loses the choices, and the time is put back. The customer turns it off. The wallet starts with its old `chosen.json`, and turns it on again.

**Promise broken.** Nobody is paid without accepting, or having chosen automatic acceptance.

**Cause.** The note outranks the ledger if both its number and its time are later ([bug 482](482-choice-after-two-restores.md)). Here both have gone back on the ledger.

**The fix.** It has two parts, both in `receive/choices.go`.

- After a restore the wallet repeats the choice in the background, until every slot up to its note's number is filled. The ledger's number is then never below that of an older copy of the note, whatever the time does.
- The note keeps the times of the 32 choices that the wallet saw before its own, and since when that list is whole. It overrules any of those, whatever their times.
  It does not turn acceptance on against a choice to be asked that the list would have had, nor while its own time is in the future.

As first written, these caused bugs [552](552-restore-loses-choice-to-accept.md) and [553](553-lost-choices-hold-up-the-start.md). A note and a choice that the wallet never saw together are [bug 554](554-note-and-choice-never-seen-together.md), which is open.

**What it costs.** `chosen.json` has new fields, which an earlier release skips. The ledger's formats are the same. After a restore there is one commit for each choice that was lost.

**The tests.** The first failed without the fix, and passes with it. The others were written with the fix. The case was not run on real processes, where putting the time back stops payments for two hours.

**Since then.** The mechanism of this fix has been replaced, and its tests went with it. The list above has [what covers the bug now](../replaced-tests.md).
