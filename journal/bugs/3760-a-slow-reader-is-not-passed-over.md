# 3760. A universal payment is refunded at a connector that does not read its stream, where f2ee2c13 went round it

- State: open
- Class: E
- Takes: a connector that takes nothing from its ledger's stream, and thousands of heavy dust payments by way of it
- Found by: a review
- Tests: `TestAUniversalPaymentGoesRoundASlowReaderThatHasDustWaiting`

**How it shows.** In the simulator, an honest universal payment still chooses that connector, and is refunded as `stalled`, with the right connector blamed. An atomic one is paid. No money is lost.
At f2ee2c13 both are paid after 4,000 dust payments. After 400, the universal one is refunded there too.

**Cause,** by reading. At f2ee2c13 the dust filled the slow reader's room at its ledger, which then refused the hop at once, so the order tried another route. [Credits](../credits.md) keep that dust back.
What is left is the older weakness: the wallet goes on choosing a connector at which its payments are stalling, and a universal attempt cannot be called off.

**Why it is not simply fixed.** The wallet does blame that connector, but all the dust has one sender. One sender's word steers only its own payments, or a flood could have any honest connector avoided.

**A wrong guess.** The review first saw an honest connector blamed. Its script also spoiled the letters of the honest payments, in that connector's own `Prepare`, so the blame was earned.

**What to do.** Use atomic mode where a committee exists.
