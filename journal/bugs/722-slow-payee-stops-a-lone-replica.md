# 722. After a plain restart of a lone replica, a slow or lying payee makes an honest connector lose money

- State: fixed
- Class: A
- Takes: a hostile member and an ordinary fault
- Found by: a tester of the fix of bug 668
- Tests: `TestASlowPayeeHoldsUpNobodyAfterAShortStop`

**How it showed.** A lone replica with a right clock had been quiet for 19 s, and was restarted. A connector whose clock was a minute slow was owed a universal escrow, and was not outvoted, since a second was slow too or the wallet was down.
The ledger did nothing for 19 s. An honest connector's claim, made with 16 s to spare, waited and expired. It showed in 3 runs of 3 on real processes, and in no release.

**Promise broken.** P3.

**Cause.** The attempt to fix [bug 668](668-leap-under-a-minute.md) held all of the ledger's work back while a payee disputed the time.

**The fix.** That attempt was undone, and bug 668 was later fixed by [asking notaries](../lone-clock.md).

**The test.** It fails with the attempt in place.
