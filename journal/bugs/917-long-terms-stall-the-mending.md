# 917. Four bills whose terms fit in no slot stop the wallet from writing others again after a restore

- State: fixed
- Class: A
- Takes: a stranger, an operator's act, and later a lost disk
- Found by: a tester of the fixes
- Tests: `TestARestoreRevivesNothing`

**How it showed.** This was found by reading, and shown with a stand-in for the ledger. JSON writes `&` in six bytes, so a client whose URL has some 490 of them makes a bill's terms longer than a slot. The request for such a bill fails, but the bill stays on the disk.
With four of them, the pass of [bug 893](893-bill-not-written-again.md) never got to the bills that come after them. A restore and then a lost disk would lose those, as before that fix.
By reading, one was enough to stop the mending of reopened accounts ([bug 894](894-reopened-accounts-keys.md)), if it was at such an account.

**Promise broken.** Bills last until they expire, and confirmed data is not lost (P14, P36).

**Cause.** `mendAllTerms` has four workers, and each retries its bill until it succeeds. The ledger refuses these terms at every try.

**The fix.** `mendTerms` passes over terms that are too long. Such a client still cannot make a bill.

**What it costs.** Nothing. No format changes.

**The test.** It fails without the fix. It was not shown on real processes, where such a client needs a public https host.

**Since then.** The mechanism of this fix has been replaced, and its test went with it. The list above has [what covers the bug now](../replaced-tests.md).
