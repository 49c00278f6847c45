# 3664. An order that is dismissed in doubt fails as `ledger_slow`, though its receiver was paid

- State: fixed
- Class: B
- Takes: a restore of both end ledgers, of which the receiver's comes later, and the loss of every copy of a signature
- Found by: an independent trial
- Tests: `TestAnOrderThatIsDismissedInDoubtBlamesNoPassingObstacle`

**How it showed.** The receiver was told `paid`, and its operator paid it from the suspense account. The sender was told that a ledger was slow, and that another try needs a new key. A payroll would have sent that row again.

**Cause.** The origin took the payment up again while the last ledger was still down, and noted that as its cause. It said `lost_in_restore` only if it had no cause that named somebody.

**The fix.** If the end may be lost, only a decline, a stall or a core's posting is given in place of `lost_in_restore`.
