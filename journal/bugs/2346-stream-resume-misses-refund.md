# 2346. A resumed stream never tells of a refund

- State: fixed
- Class: B
- Takes: a broken connection
- Found by: an independent trial
- Tests: `TestAStreamResumesBetweenTheTwoEndsOfARefund`

**How it showed.** This is finding F46, on the unchanged programs of 4ac16274. A resumed stream never tells of a refund.

**Cause.** A refund between two customers gives two events: the sender's `pending`, and then the receiver's `refunded`. The first moved the cursor onto that change. The history has only the second, so a resumed stream took it for told.

**The fix.** An event that is not final does not move the cursor onto a settled change.

**Cost.** None. Such an event has the cursor before its change's.
