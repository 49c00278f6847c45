# 63. If the answer to a token's rotation is lost, as when the ledger pauses, the client loses its grant for good

- State: fixed
- Class: E
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAPausedLedgerDoesNotCostAClientItsGrant`, `TestATokenIsHandedOutAgainUntilItIsUsed`

**How it showed.** A client rotated its token while the ledger was paused, and got 504. The rotation then committed. The repeat was refused, the old token was dead, and nobody had the new one.

**Cause.** The new token was random, and existed only in the one answer. A grant's first token was handed out in the same way.

**The fix.** A new token is a keyed hash of the one that it replaces, or of the continuation token. The key comes from the provider's token, so it outlives the disk. A repeat, signed afresh or not, gets the same new token until that is first used. The old token is good for nothing else. The first use is an act on the ledger, so an old disk cannot open that window again.

**What it costs.** One more write to the ledger, or one more sync for a grant without consent, at each token's first use. Where a sync takes 10 ms, a token's first payment took 36 ms, against 22 ms in the review's run on other cores. An act has a new field, `Used`, and a grant has `Unused`. An earlier release reads such an act as setting the token that the grant already has.

**The tests.** Both failed without the fix, and pass with it. `TestConsent` and `TestTokensAndQuotesEnd` asserted that an immediate repeat is refused, which is the bug. They now use the new token first, and then expect the same refusals.
