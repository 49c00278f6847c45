# 801. A batch to a distant ledger of one replica is mostly refunded, and its connector blamed, while a universal payment comes the other way

- State: open
- Class: B
- Takes: plain use
- Found by: a developer
- Tests: `TestABatchToADistantLoneReplicaIsPaidWhileAUniversalPaymentComesTheOtherWay`

**How it shows.** As [bug 800](800-batch-to-a-distant-lone-replica.md) did, but only while the distant ledger holds a universal escrow that pays the connector, or a claim there is unanswered. One is enough, and anyone with an account there can park it.
In the simulator, 90 ms away, 128 of 200 orders are refunded as `stalled` by the connector. No money is lost. A ledger of three replicas is not affected.

With real processes and 250 universal orders a second *from* such a ledger, 150 ms away, all are paid, but the connector is once avoided, as it was before that fix. The limit is the likely cause; that was not traced.

**Promise broken.** A wallet avoids a connector at fault, and blames no other (P33).

**Cause.** The connector may have to claim, so it makes at most 32 requests in each round trip ([bug 25](025-lone-replica-late-claim.md)). It takes on more payments than that, and their escrows wait for longer than the wallet allows.

**Ways to fix it.** Neither has been tried. A second connection for claims would remove the limit, but changes the protocol.
Or the connector could refuse by name what it cannot prepare in time. But a refusal is told only once its void has committed, and the void waits in the same link, so the wallet's rules of blame would have to change too.
