# 3760. A universal payment is refunded at a connector that does not read its stream, where release 4.2 went round it

- State: fixed
- Class: E
- Takes: a connector that takes nothing from its ledger's stream, and thousands of heavy dust payments by way of it
- Found by: a review
- Tests: `TestAUniversalPaymentGoesRoundASlowReaderThatHasDustWaiting`, `TestOneSendersWordSteersOthersOnlyWhileNothingGetsPast`

**How it shows.** In the simulator, an honest universal payment still chooses that connector, and is refunded as `stalled`, with the right connector blamed. An atomic one is paid. No money is lost.
At f2ee2c13 both are paid after 4,000 dust payments. After 400, the universal one is refunded there too.

**Cause,** by reading. At f2ee2c13 the dust filled the slow reader's room at its ledger, which then refused the hop at once, so the order tried another route. [Credits](../credits.md) keep that dust back.
What is left is the older weakness: the wallet goes on choosing a connector at which its payments are stalling, and a universal attempt cannot be called off.

**Why blame was not enough.** The wallet did blame that connector, but all the dust has one sender. One sender's word steered only its own payments, or a flood could have any honest connector avoided.

**A wrong guess.** The review first saw an honest connector blamed. Its script also spoiled the letters of the honest payments, in that connector's own `Prepare`, so the blame was earned.

**The fix.** A connector that merely serves a flood last still forwards something. So one sender's word now steers everybody's universal payments, if no attempt of any sender's has got past that connector
on that pair since 0.8 s before the blame. That ends when one does, when that sender's own penalty does, or 10 s after the last blame. Atomic payments still try it, since they can be called off, and the first that arrives clears it.

**What that gives a flood.** It can move other senders' universal payments to a dearer route, within their `max_cost`, only while the connector forwards nothing of this wallet's on that pair, the flood included. Two accounts could already do more.

**What remains.** The first universal payments that meet a connector which stalls are still refunded, since nothing has been seen of it until one is late.
