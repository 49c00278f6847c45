# 801. A batch to a distant ledger of one replica is mostly refunded, and its connector blamed, while a universal payment comes the other way

- State: fixed
- Class: B
- Takes: plain use
- Found by: a developer
- Tests: `TestABatchToADistantLoneReplicaIsPaidWhileAUniversalPaymentComesTheOtherWay`, `TestAFastLineIsNotThrottledHoweverFar`

**The fix.** The limit of 32 requests is gone. A window that grows fourfold in each round trip has taken its place, and a claim passes a flooded leader by a second connection. [The journal](../claims-on-a-line.md) has the measurements, and what remains.

The rest of this page is from before the fix.

**How it showed.** As [bug 800](800-batch-to-a-distant-lone-replica.md) did, but only while the distant ledger holds a universal escrow that pays the connector, or a claim there is unanswered. One is enough, and anyone with an account there can park it.
In the simulator, 90 ms away, 128 of 200 orders are refunded as `stalled` by the connector. No money is lost. A ledger of three replicas is not affected.

With real processes and 250 universal orders a second *from* such a ledger, 150 ms away, all are paid, but the connector is once avoided, as it was before that fix. The limit is the likely cause; that was not traced.

**Promise broken.** A wallet avoids a connector at fault, and blames no other (P33).

**Cause.** The connector may have to claim, so it makes at most 32 requests in each round trip ([bug 25](025-lone-replica-late-claim.md)). It takes on more payments than that, and their escrows wait for longer than the wallet allows.

**What was tried.** A fix was built, and then undone because it lost money. No release had it. A lone replica promised 16 connectors 1 ms of each round, in a new field of `Changes`, and those could have 1,024 small requests unread on such a *wide* link.
With real processes 150 ms apart, a batch of 500 was then all paid, where 32 had been. But a replica's promise to read faster does not make the line any faster.

- A thief could put a megabyte ahead of a claim ([bug 851](851-wide-link-on-a-slow-line.md)).
- The bytes were then limited by the speed that the line had shown. A batch in plain use still made a claim late on a line that had slowed, or was very slow ([bug 854](854-batch-on-a-wide-link.md)).
- A seventeenth connector was not helped: in the simulator, 144 of its 200 orders were refunded. That was once filed apart, as bug 850.

A replica was also built that makes the promise to every connector. It met bug 25's attack with real processes on eight cores, where the flooding members also watch their accounts and have escrows due.
This long passed from the thief's claim to the connector's, which has 7.75 s. Each row is one run.

| Flooding members | Promises | Hostile members that held one | The claim took |
|---|---|---|---|
| 1,000 | to 16 | 15 | 1.0 s |
| 600 | to all | 535 | 4.5 s |
| 600, and long routes in the connector's link | to all | 518 | 4.5 s |
| 1,000 | to all | 920 | 6.1 s |

No run lost money. But the wait grew with the number of hostile members, to most of the gap, and nothing bounds that number. That would trade a refunded batch for a theft, so it was not kept.
Any higher bound, or smaller promise, only moves the bug to a later connector.

Whatever more is let into the link is ahead of the next claim, so any higher limit loses money on some line where 32 requests do not. A refunded batch is the lesser harm.

**Other ways to fix it.** Neither has been tried. A second connection for claims would remove the limit, but changes the protocol.
Or the connector could refuse by name what it cannot prepare in time. But a refusal is told only once its void has committed, and the void waits in the same link, so the wallet's rules of blame would have to change too.
