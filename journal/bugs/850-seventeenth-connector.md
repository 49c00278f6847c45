# 850. If a distant ledger of one replica has over 16 connectors, a batch through a later one is mostly refunded while a universal payment comes the other way

- State: open
- Class: B
- Takes: plain use
- Found by: a developer
- Tests: `TestABatchIsPaidThroughALoneReplicasSeventeenthConnector`

**How it shows.** This is what remains of [bug 801](801-batch-against-a-universal-payment.md). Sixteen other connectors with accounts on the ledger linked to it first.
In the simulator, 90 ms away, 144 of 200 orders are refunded as `stalled` by the connector. No money is lost. A ledger of three replicas is not affected.

**Promise broken.** A wallet avoids a connector at fault, and blames no other (P33).

**Cause.** A lone replica promises a wide link to 16 connectors, whether or not they use it, and keeps each promise until that link ends. Any other makes at most 32 requests in each round trip while it may have to claim.
Each promise can lengthen every round, so with no bound hundreds of hostile connectors could make a claim late ([bug 25](025-lone-replica-late-claim.md)).

**Ways to fix it.** Neither has been tried. A connector could give back a promise that it does not use, which would leave only hostile ones to hold them all.
A second connection for claims would remove the limit, but changes every rule that gives a member one link and one turn.
