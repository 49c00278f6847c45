# 297. After a leaked token is changed, the thief's bill still makes the wallet sign for a customer with auto-accept off

- State: fixed
- Class: C
- Takes: a thief with a token
- Found by: a tester of the fix of bug 247
- Tests: `TestABillDoesNotSignOnTheWordOfALeakedToken`, `TestABillDoesNotSignOnTheWordOfARevokedGrant`

**How it showed.** A thief published a key at an account, or allowed itself a grant there, and made a bill for any amount. After the token was changed, or the grant revoked, the wallet still signed unasked for every payment to that bill.

**Cause.** Whether a bill spoke for its account's holder was settled once, when it was made.

**The fix.** A bill records the grant or the key that made it, and each offer checks that the grant is still issued or the key still published (`incoming.backed`). Just after a start the grant is first caught up with the ledger, since an old disk may not know that it was revoked.

**What it costs.** With auto-accept off, an application that withdraws a key or ends a grant must have the offers to its open bills answered by the holder. A stored bill has the fields `Grant` and `Key` in place of `Allowed`. Older bills have neither, and wait for the holder.

**The tests.** Without the fix both bills were paid. With it, neither is. In reruns with real processes, with a key and with a revoked grant, every payment was refunded.
