# 3423. One slow answer from a bank's core fails other payments

- State: open
- Class: E
- Family: overload
- Takes: a core that is slow to decide some payments
- Found by: an independent trial
- Tests: `TestOneSlowAnswerFromACoreFailsNoOtherPayment`

**How it shows.** With one payment in 20 unanswered, 143 to 216 of the other 285 failed, in three runs. In the test, whose orders come together, all 95 others fail.

**Cause.** A request has many calls, and is answered whole. After a timeout the wallet asks the same calls together again.

**What was tried.** With a state `pending`, which a core gives after 100 ms and the wallet asks about again, all 285 were paid, in three runs. The contract now has that state, and [the gateway](../iso-20022.md) uses it. It helps only a core that adopts it.
For the test's core, the wallet would have to split a request that has timed out.
