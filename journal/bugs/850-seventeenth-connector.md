# 850. If a distant ledger of one replica has over 16 connectors, a batch through a later one is mostly refunded while a universal payment comes the other way

- State: open
- Class: B
- Takes: plain use
- Found by: a developer
- Tests: `TestABatchIsPaidThroughALoneReplicasSeventeenthConnector`

**How it shows.** This is what remains of [bug 801](801-batch-against-a-universal-payment.md). Sixteen other connectors with accounts on the ledger linked to it first.
In the simulator, 90 ms away, 144 of 200 orders are refunded as `stalled` by the connector. No money is lost. A ledger of three replicas is not affected.
One of the first sixteen can still be avoided after a larger batch, though all of it is paid: see [bug 852](852-long-routes-on-a-slow-line.md). That has no test.

**Promise broken.** A wallet avoids a connector at fault, and blames no other (P33).

**Cause.** A lone replica promises a wide link to 16 connectors, whether or not they use it, and keeps each promise until that link ends. Any other makes at most 32 requests in each round trip while it may have to claim.
Each promise can lengthen every round, so with no bound hundreds of hostile connectors could make a claim late ([bug 25](025-lone-replica-late-claim.md)).

**What was tried.** A replica was built that makes the promise to every connector. It met bug 25's attack with real processes on eight cores, where the flooding members also watch their accounts and have escrows due.
This long passed from the thief's claim to the connector's, which has 7.75 s. Each row is one run.

| Flooding members | Promises | Hostile members that held one | The claim took |
|---|---|---|---|
| 1,000 | to 16 | 15 | 1.0 s |
| 600 | to all | 535 | 4.5 s |
| 600, and long routes in the connector's link | to all | 518 | 4.5 s |
| 1,000 | to all | 920 | 6.1 s |

No run lost money. But the wait grew with the number of hostile members, to most of the gap, and nothing bounds that number. That would trade a refunded batch for a theft, so it was not kept.
Any higher bound, or smaller promise, only moves the bug to a later connector.

**Other ways to fix it.** Neither has been built. A connector could give back a promise that it does not use. That needs a new message, since the replica cannot take back a promise while the link is full,
and 17 busy connectors, or 16 hostile ones, would still show the bug. A second connection for claims would remove the limit, and [bug 853](853-slower-line-still.md) too, but changes every rule that gives a member one link and one turn.
