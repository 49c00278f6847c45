# 2703. After a restore, the rest of a partly returned payment is refused as `already_posted`

- State: open
- Class: B
- Takes: a restore that loses a partial return to a pooled account, and puts it back
- Found by: CI
- Tests: `TestTheRestOfAPaymentIsReturnedAfterARestore`

**How it shows.** `TestARestoreKeepsFeesAndTheLimitOnReturns` failed now and then: whenever the core had posted the first return before the restore. The rest is refunded, and no money is lost.
That one step of that case is now the marked test, which waits for the core. Nobody else has checked this change, and the step must go back with the fix.

**Cause.** The fix of [bug 2771](2771-returned-twice-after-two-restores.md) declines a return if its original had one in a lost window, even one that was put back. It stays, since that bug credited a return twice.

**A fix to try.** Decline only if the sender's ledger may have lost the earlier return too, or have a return that is put back leave a mark that says so.
