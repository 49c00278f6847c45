# 2415. After a restore, `refunded` or `refused` can turn into `paid` with no waiver

- State: fixed
- Class: B
- Takes: operator's act (restore)
- Found by: a review
- Tests: `TestAFrozenEscrowIsNotRefundedAndThenPaid`, `TestAReceiverIsToldThatAPaymentWhichIsPutBackIsPaid`

**How it shows.** This is item K15 of a review. A frozen escrow is refunded 10 s after its ledger opens, and is paid if its payer puts it back later. The test shows that in the book. The review also names a repeat whose sender's deposit was lost, which we did not try.

**Cause.** A timer stands for the true condition, which is that no payer may yet be repaid on another restored ledger.

**What was considered.** To wait until every connector has finished would never end, since none finishes while it has a frozen escrow. A payer cannot report the condition either: if its incoming hop is lost too, only the payment's origin knows whether that may come back. To wait only while the payer's incoming ledger is shut would end, but mends too little: the hop there may be a `blocked` break, which is paid days later. To wait until that ledger has finished can deadlock, since each of two may have a frozen escrow that waits for the other.
So it needs a new question to the origin, and a change of the model. That is not shown to be impossible.

**What that would take.** A connector would ask the origin about each frozen outgoing escrow with `Stuck`, and finish only after `Disclaim`. The ledger would refund one only when its payer has finished or is waived. An origin that stays silent could then lock a connector's money beyond `max_hold`, which promise 6 forbids. It has not been built.
To call such a refund `pending` in the wallet alone would leave every offer that an ordinary restore catches without an end.

By reading, the review's other case is no bug: a key whose payment is a `blocked` break is `unavailable`.

**An attempt.** A connector listed a break that kept its escrow frozen while the hop before it could still be paid. That passed two new tests in the simulator, but was never tried on real processes or merged, and its code was not kept.
It leaves the case of a hop that is itself `blocked`. To keep that frozen too let a cheat who underpays lock an honest connector's money, and reconciling never ended.

**The fix.** The timer is gone. An escrow that is still frozen when its ledger opens is listed as `in_doubt`, and stays held until a proof executes it or the operator refunds it. No connector waits for a frozen escrow, so two ledgers cannot wait for each other, and a waiver ends the wait for a silent one.
The operator's refund counts as a waiver. [Proof moves money](../proof-moves-money.md) has the design. The model's variant `LAPSE_BY_TIMER` is this bug, and `relay-lab sim --restore` now checks that a refund is final.
