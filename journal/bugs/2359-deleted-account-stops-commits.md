# 2359. Deleting an account that has an open offer panics the bank's core, and stops all postings

- State: fixed
- Class: D
- Takes: plain use
- Found by: an independent trial
- Tests: `TestACommitIsTakenAfterEveryEmptyAccountIsDeleted`

**How it showed.** This is finding F59. The bank deleted an empty account that had an open offer. The reference core panicked at each try of the release, and posted nobody's payments.

**Cause.** Ending a reservation assumed that its account was still there. So did posting, of the suspense account, the mirror and `pool`, which a purge of empty accounts deletes too.

**The fix.** A reservation ends without its account, and the core makes its own three accounts again if they are missing.

**Cost.** One more statement in each transaction's first batch.
