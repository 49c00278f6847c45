# 3660. A closing after a restore does not list the payments that the suspense account has made good

- State: fixed
- Class: B
- Takes: a restore that loses a change of holder, and a payment to that account which ends as a settled break
- Found by: an independent trial
- Tests: `TestAClosingDuringTheHaltListsOnceWhatASettledBreakHasPaid`

**How it showed.** The provider settled the account's three `undelivered` breaks before it repeated the closing, as its guide says. The closing then listed nothing, though two of those payments were the next holder's, and now counted as the last one's. So bug [2597](2597-a-lost-reopening.md) was silent.

**Cause.** The list had only escrows that date from the lost window, and a transfer from the suspense account bears the time of its settling.

**The fix.** The list has such a transfer too, unless it has the payment for which that stands.
