# 65. Busy notaries abort a payment whose signature reached all of them 600 ms before the deadline

- State: fixed
- Class: B
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestASignatureThatReachesBusyMembersInTimeExecutes`, `TestAnUnreadSubmitHoldsBackOnlyItsOwnPayment`

**How it showed.** Every member's core was held in a long round until 100 ms after a deadline. Its links were still read, and brought the signature 600 ms before it. The verdict was abort, against promise 4.

**Cause.** A `Submit` was stamped when the core took it, not when it arrived. Deadlines also fired at the round's end, before the shell had looked at what came meanwhile.

**The fix.** A notary's links stamp each message as they read it. Before deadlines fire, the shell gathers again, and tells the core of each `Submit` that waits in the inbox (`node.Queued`).
A payment does not lapse while one that names it, and that came in time, is waiting. Other payments are not held back, so a flood delays nobody else's refund.
The queue between a notary's links and its core held only 64 reads, after which the links stopped. It now holds 16,384. An answer that another member shows too late no longer causes a lapse in the middle of a round.

**What it costs.** A map entry for each waiting answer, and under 1 MB for the queue. Speed was not measured apart; see [bug 64](064-accept-answered-before-sent.md) for runs with both fixes.
One who knows a payment's terms can delay its refund by as long as its own message waits for its turn.
A signature has still arrived only once the process has read it: time in the kernel's buffer counts against it, as does time behind its own sender's full window.

**The tests.** Without the fix, the first says "execute is false, want true". With it, that passed five runs of five.
The second keeps a `Submit` unread until 2 s after its deadline. Another payment is refunded meanwhile. Its own then executes, or is refunded if the link was lost.
