# 79. A hostile wallet can have a merchant told that one incoming payment was both refunded and paid

- State: fixed
- Class: B
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestAnIncomingPaymentHasOneFinalState`, `TestOnlyOneEscrowIsEverThePaymentWithItsID`

**How it showed.** Another wallet made two universal escrows with the same terms to our customer. Ours claimed one and handed back the other, and announced both ends under one ID. A merchant that keeps one state for each ID could record a paid payment as refunded.

**Promise broken.** promises.md 7, in spirit: "a final answer … never changes".

**Cause.** An incoming payment's ID is that of its terms, which a sender can use again. The stream and the history told of every escrow whose letter opened.

**The fix.** The wallet's record of an incoming payment is in a slot whose key is the payment's ID, and names one escrow: see [bug 52](052-history-rewritten.md). A slot is filled once, so only that escrow is ever offered, or told of under that ID, whether its twin comes beside it, after it, or after a restart.
A twin is handed back. If it executes all the same, because the sender has the signature for those terms or the account accepts unasked, it is a plain transfer under the escrow's own ID.
Open Payments remembers ended offers by their ID. It is no longer told of a twin's refund, so that cannot make it refuse the true offer.

**What it costs.** Nothing beyond bug 52's fix. Of twins that an earlier release settled, the one that is read first keeps the ID.

**The tests.** The first failed without the fix, and passes with it. It was ported: the ledger that it plays now also answers for records. The second was written with the fix, and has five orders of events, each followed by a reading of the history.
One of them is the twin that is refunded while the offer waits; Open Payments itself was not run against a twin.
