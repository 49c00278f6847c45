# 556. After a restore and an old disk, a quote is paid twice if the grant that paid it was revoked

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: a tester of the fixes
- Tests: `TestAQuoteIsPaidOnceThoughItsGrantWasRevokedBeforeARestore`

**How it showed.** A grant pays a quote and is revoked. The ledger is restored, and later the wallet's disk goes back. Within the quote's 10 minutes a second grant presents it, and the bill gets 106 for a quote of 53.

**Promise broken.** A quote is paid once.

**Cause.** The fix of [bug 511](511-limit-after-restore-and-old-disk.md) wrote no lost payment again for a revoked grant, nor for an earlier period.

**The fix.** It writes them all. A revoked grant's go in acts that each repeat the revocation, so that its token is never alive meanwhile, and a starting wallet reads on past a revocation.
Until all grants have been read after a start, a request to pay a quote first reads those of its account.

**What it costs.** One more read at each start for each revoked grant, and that wait. An earlier release stops reading at the revocation.

**The tests.** The test fails without the fix, and passes with it. No test has a payment of an earlier period. The case that first showed the bug was rerun once on real processes, and came out right.
