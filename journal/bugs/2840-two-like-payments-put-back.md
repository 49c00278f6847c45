# 2840. After a restore that puts two like payments back, a repeat of the second pays a third time

- State: fixed
- Class: A
- Takes: a lost answer, and a restore by the guide
- Found by: an independent trial
- Tests: `TestNoReadLetsALikePaymentFollowThoseThatARestorePutBack`

**How it showed.** After a backup, an application paid an instalment with no quote and read it. It paid an equal one, whose answer was lost. After the restore it read the first and repeated the second under a new signature, and paid 3,000 for 2,000.

**Cause.** The fix of [2657](2657-each-signature-is-a-new-payment.md) kept one row for each likeness. That is enough in plain use, where only one like payment can be unread. A restore leaves all that it puts back unread, and each overwrote the row.

**The fix.** Each unread payment has its own row. A like request is refused while any is left, and is told of the latest.

**Not chosen.** The one row could keep the payment with the later ID. But an ID has its client's clock in it.

**Cost.** After a restore, an application must read each like payment that was put back before it can make another. No release has the old row.
