# 482. Restoring an older backup and then a newer one undoes a customer's choice

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: a tester of the fixes
- Tests: `TestNoWithdrawnChoiceComesBackToLifeInANewEra`, `TestInANewEraTheProviderConfirmsForLaterOffersAlone`

**How it showed.** A customer's third choice turned automatic acceptance off. After a restore the wallet saved it again as the first. A newer backup was then restored, whose second choice was to accept, and that one stood.

**Cause.** The note of [bug 393](393-restore-resets-choices.md) outranks the ledger only if both its number and its time are later, and it had taken the lower number.

**The fix.** The note's number only rises: each new choice takes it past its last value, whatever number the ledger gave. While an account's choices are still being read, only one with a higher number replaces the note.

**What it costs.** No format changes. After a restore the note's number stays above the ledger's, so the time alone decides. An old copy of the note could then overrule a later choice, if the ledger's time had also been put back to before the old one. That was not run.

**The tests.** The test failed without the fix, and passes with it. So did the case on real processes.

**What is left.** See [bug 517](517-old-note-after-time-put-back.md).

**Since then.** The mechanism of this fix has been replaced, and its test went with it. The list above has [what covers the bug now](../replaced-tests.md).
