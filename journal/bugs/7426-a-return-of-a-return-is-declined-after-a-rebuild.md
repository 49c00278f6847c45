# 7426. After a rebuild, a return of a return is declined by a hub that never saw it

- State: fixed
- Class: B
- Takes: a rebuilt gateway's hub returns a payment, and the other hub sends that back
- Found by: an independent trial
- Tests: `TestAReturnOfAReturnIsKnownWhateverItsPartyDataSays`

**How it showed.** After 7 s the second hub was told that the receiver had declined. The first had been sent nothing.

**Cause.** A rebuilt gateway has lost an incoming payment's UETR, so the two gateways knew the return by different ones. It sought the original by the other's, and answered `pending` until the deadline.

**The fix.** That of [7425](7425-a-return-of-a-return-is-an-invalid-message.md): the original is found by the network's ID.

**Cost.** None beyond that.

**Why it was missed.** The simulator, `lab/life` and `lab/check` run no gateway, and the audit sees sound ledgers. The test of 7407 had a hub at each end, and no fault.
