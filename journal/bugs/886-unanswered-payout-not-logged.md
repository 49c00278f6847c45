# 886. A connector never logs a lost payout if the ledger's answer to it was lost too

- State: fixed
- Class: E
- Takes: an operator's act, after a cut
- Found by: a tester of the fix of bug 833
- Tests: `TestAConfirmedPaymentIsPaidOnceOnEveryHopAfterARestore`, `TestRestoreSeeds`

**How it shows.** A ledger's messages to a connector are lost for half a second, in which five atomic payments through it are paid. The ledger then fails, and is restored after their deadline from an earlier backup.
The senders stay charged and the receiver has nothing, which is [bug 830](830-lost-payout-not-made-again.md). But the connector, which has kept running, logs none of them, so its operator cannot pay them by hand.
It showed on real processes with one replica and with three. Without the cut all five were logged. The last release has no such log.

**Promises broken.** P1, P6 and P17, as in bug 830, with no line for the guide's remedy.

**Cause.** A payout is remembered when it is seen to execute, or when `redoLost` misses one that was seen as held. One whose `Prepare` is unanswered is neither. It is sent again and refused, and the forward ends.

**The fix.** The connector also remembers a payout whose `Prepare` is unanswered when its ledger has been read again, or is answered only after a change of leader. The second is needed because the refusal may come before the stream shows the restore.
The rule for the line is unchanged: the deadline has passed, the slot lacks the payout, and the incoming escrow has executed ([bug 833](833-log-has-an-operator-pay-twice.md)). A forward keeps one record, however often it is remembered.

**What it costs.** Each payout that is on its way at a change of leader takes one more of the 4,096 places.

**The tests.** The first fails without the fix, in both orders. The second checks that a payout which is made after all is not logged.
On real processes all five are now logged, with one replica and with three. Under load, with the same cut, 109 of 109 were logged and no others, against 92 of 96 before.

**Since then,** [reconciling](../reconciling.md) has replaced this fix, and its tests.
