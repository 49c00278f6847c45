# 842. For an hour after a skip, every order with a deadline of its own to a distant ledger is refused

- State: fixed
- Class: E
- Takes: an operator's act
- Found by: a tester of the core
- Tests: `TestAConfirmedPaymentIsPaidOnceOnEveryHopAfterARestore`, `TestARepeatFindsAPaymentOfALaterAttemptOnAnotherRoute`, `TestARepeatIsANewPaymentIfEveryHopIsLost`, `TestARestoredLedgerTakesNoPaymentUntilEveryConnectorHasReported`

**How it showed.** The sender's ledger had skipped. The receiver's was 400 or 450 ms from everybody, its own wallet included, which its bounds allowed. New orders with deadlines of their own were all refused as `unavailable` after about 24 s.
Repeats were refused too if that ledger was out of the wallet's reach for 32 s, though they had 30 s left. The connector was then never repaid. It came with the fix of [bug 793](793-silence-pays-a-repeat-twice.md).

**Promises broken.** P12 and P33.

**Cause.** The wallet waits 0.75 s and a round trip to the receiver's *wallet* for the ledger's answer, and then asks again. It dropped any answer to an earlier try, so a slower ledger was never heard. Each try also counted as one of an attempt's 32 rounds of proposals.

**The fix.** An answer is kept for the next try, however late it comes. A wait for one starts the count of rounds again, so that the deadline ends it.
Answers are now kept by the last hop as well as the payment's ID, since an ID can be the same on two routes.

**What it costs.** In that hour, an order to such a ledger goes ahead up to one try after its answer. One whose wallet cannot reach the receiver's ledger, though its connectors can, is proposed again at each try until its deadline. No format changes.

**The tests.** Both fail without the fix. On real processes 4 orders of 4 are now paid at each distance, and all 12 repeats are finished after the cut of 32 s.

**Since then,** [reconciling](../reconciling.md) has replaced this fix, and its tests.
