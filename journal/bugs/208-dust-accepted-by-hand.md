# 208. Dust with long consents that is accepted through the API makes a wallet deliver other customers' timely accepts too late

- State: fixed
- Class: B
- Takes: a hostile member
- Found by: a tester of the fix of bug 71
- Tests: `TestDustThatIsAcceptedByHandCostsNobodyElseAPayment`, `TestDustThatIsAnsweredByACallWaitsItsTurn`, `TestOneSendersDustCannotFillTheWayRoundTheCore`

**How it showed.** The attack of [bug 71](071-long-consents.md), on an account that is asked. Its holder accepts 20,000 pieces in batches, within its token's limits. Another merchant, which accepts over 3 s early, had 10 of 78, 14 of 79 and 3 of 80 payments refunded in three runs.

**Cause.** A customer's own answers went straight to the notaries' links, however long they were, and the merchant's waited behind them. Only automatic answers and repeats were paced by their size.
Answers to Open Payments' bills came by the same call, and at an automatic account they were charged without waiting. So dust to bills could run up a debt that stopped every automatic answer.

**The fix.** Every answer is charged by its size. One that is given by a call leaves at once unless there is a debt or a backlog. Then it waits in the same fair queue as the rest, in the turn of its origin and sender.
A round stops taking from that queue once it is 30 ms in debt, so that is about how long another sender's answer waits. A call for one offer waits for its own answer, and not for the backlog.
The [way round the core](270-a-universal-acceptance-waits-for-a-long-round.md) would have passed all this, so it has limits of its own for each origin and sender. What is beyond them is left to the core.

**What it costs.** Each answer by hand is encoded once more. While one sender floods, its own answers are late, also those that its receivers gave in good time. No format changed. Speed was not measured.

**The tests.** On three cores without the fix, 7 of 55 timely acceptances and 20 of 81 automatic ones were refunded. With it, five runs in a row on those cores paid every honest payment.
Two earlier runs with the fix had failed there, one beside a build, with 3 and 1 of 161 payments unpaid. None of those had been accepted over 3 s early. We traced the second: the offer was never shown, when the wallet was seeing escrows a second late.
The dust keeps over two cores busy. The cause of those failures was [bug 586](586-long-consents-lengthen-rounds.md).
