# 2620. A return within one bank that a restore loses can be made again

- State: fixed
- Class: A
- Takes: a restore by the guide
- Found by: a review
- Tests: `TestALostReturnWithinOneBankIsNotMadeAgain`

**How it showed.** A pooled customer returned all of a payment to another. After a restore that lost the return, it could return all of it again under a new key, and the core posted both.

**Cause.** Only the ledger counted a payment's returns.

**The fix.** The wallet marks the time of each such return in the core. A payment that has one in a lost window takes no more, and they are refused as `already_posted`. Returns that the backup has, and later ones, count as before. See [What a restored wallet asks its core](../marks-in-the-core.md).

**Cost.** The rest of a payment that was partly returned in a lost window must be sent as a new payment.
