# 907. A provider that takes only one event at each call of the stream never gets past a payment between two of its customers

- State: fixed
- Class: D
- Takes: plain use, by a client that hangs up after each event
- Found by: a tester of the fixes
- Tests: `TestAStreamGetsPastAnIncomingPaymentAnEventAtATime`

**How it shows.** A payment is made between two customers of one wallet. A client that hangs up after one event, and resumes by its highest cursor, is then told of the receiver's side at every call.
It showed on real processes, and the last release does the same. A client that reads on gets everything, so nothing is lost.

**Promise broken.** The API says that a stream starts with the payments that ended *after* the cursor, and that an event may come twice, not for ever.
It also says that every stream starts with each open offer, so such a client was never sure of progress. The API's description now tells of both.

**Cause.** The two sides of such a payment are two events with one cursor, the incoming one second. The cursor cannot say whether a client has had one or both.
So `untold` in `wallet/api/events.go` keeps the second event at the cursor. Otherwise a client that broke off between the two would miss it, as `TestAStreamResumesBetweenTheTwoEndsOfAPayment` checks.

**What has been mended.** Any incoming payment used to have this effect. Now only the second of two events with one cursor is repeated, so a customer's stream and every payment from another ledger are exact (`TestACustomersStreamGetsPastAnIncomingPaymentAnEventAtATime`).

**The fix.** A ledger leaves one cursor unused after it settles an escrow between two customers. A stream that repeats the second event gives it that cursor, once the history shows that no outcome has it. Stored cursors keep their meaning.
In history from before the upgrade the next cursor may be an outcome's, and such a client must then read two events.
