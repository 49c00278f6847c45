# 393. A restore of the ledger undoes customers' later choices about automatic acceptance

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: a tester of the clients
- Tests: `TestNoWithdrawnChoiceComesBackToLifeInANewEra`, `TestInANewEraTheProviderConfirmsForLaterOffersAlone`

**How it showed.** A customer turned `auto-accept` off after the backup was made. After the restore it was on again, and nothing said so.

**Cause.** Choices were kept only on the ledger, so that an old disk of the wallet could not undo them.

**The fix.** The wallet also notes each account's latest choice in `chosen.json`, with its number and the ledger's time. When it first reads an account's choice, and its note is later than the ledger's by both, it saves the choice on the ledger again before it acts or answers.
An old copy of the file is earlier than the ledger, and so changes nothing.

**What it costs.** The whole file is written after a choice, at most once a second, and nothing waits for that. A choice to accept that is saved again covers only the offers that come after that.
A choice is still lost if the ledger and the wallet's note of it are lost together: see [bug 398](398-restore-with-no-witness.md).

**The tests.** The test failed without the fix, and passes with it. On real processes the choice was undone before the fix and kept after it, in one run each.

**Since then.** The mechanism of this fix has been replaced, and its test went with it. The list above has [what covers the bug now](../replaced-tests.md).
