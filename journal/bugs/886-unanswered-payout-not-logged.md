# 886. A connector never logs a lost payout if the ledger's answer to it was lost too

- State: open
- Class: E
- Takes: an operator's act, after a cut
- Found by: a tester of the fix of bug 833
- Tests: `TestALostPayoutIsReportedThoughItsLedgerNeverAnswered`

**How it shows.** A ledger's messages to a connector are lost for half a second, in which five atomic payments through it are paid. The ledger then fails, and is restored after their deadline from an earlier backup.
The senders stay charged and the receiver has nothing, which is [bug 830](830-lost-payout-not-made-again.md). But the connector, which has kept running, logs none of them, so its operator cannot pay them by hand.
It showed on real processes with one replica and with three. Without the cut all five were logged. The last release has no such log.

**Promises broken.** P1, P6 and P17, as in bug 830, with no line for the guide's remedy.

**Cause.** A payout is remembered when it is seen to execute, or when `redoLost` misses one that was seen as held. One whose `Prepare` is unanswered is neither. It is sent again and refused, and the forward ends.

**Why it is open.** No fix has been tried on real processes. The test passes if `redoLost` also remembers the forwards whose `Prepare` is on its way.
