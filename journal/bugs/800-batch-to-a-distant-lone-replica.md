# 800. A batch to a distant ledger of one replica is nearly all refunded, and an honest connector is blamed

- State: fixed
- Class: B
- Takes: plain use
- Found by: a tester of the clients
- Tests: `TestABatchToADistantLoneReplicaIsPaid`, `TestTheLinkIsKeptShortThoughThereIsNothingToClaim`

**How it showed.** The receiver's ledger had one replica, and was 150 ms from the connector. Of a batch of 500 orders, 32 were paid, and 468 were refunded as `stalled` by the connector. No money was lost.

**Promise broken.** A wallet avoids a connector at fault, and blames no other (P33).

**Cause.** Since [bug 25](025-lone-replica-late-claim.md), a connector made at most 32 requests of a lone replica in each round trip. It took on more payments than that, and their escrows waited for longer than the wallet allows.

**The fix.** The limit protects claims, so it now applies only while one may be needed on that ledger. It is lifted while the stream is live and complete, shows no held universal escrow that pays the connector, and no claim is unanswered.
A thief could fill the link then, and bring its escrow afterwards. So the connector does not pay out against a universal escrow until at most 32 requests are unread in the link to its ledger, and the limit holds from then until the escrow settles.
If the link has not cleared by the outgoing expiry, the connector voids its slot, so a ledger that never reads cannot keep money aside for longer than an escrow would.

A limit that grew with the round trip would not be safe: all that is in flight becomes unread when a flood begins, and the thief chooses when that is.

**What is left.** While the distant ledger holds a universal escrow for the connector, all is as it was. That is [bug 801](801-batch-against-a-universal-payment.md).

**What it costs.** A universal payment that arrives while the link is full waits for it to clear. That is up to a round trip, and longer if the replica is flooded. No format changes.
Two things that the limit used to cover now rest on less, and neither was attacked:

- A poll for executions on a lone *outgoing* ledger can be behind a full link, as it can with three replicas. It is needed only when the stream is not live.
- Only the process that forwards a payment waits for its own link. A second process with the connector's key may have a full one. A standby always keeps the limit.

**The tests.** The first plays a batch in each mode in the simulator, where 144 and 8 of 200 orders failed without the fix. The second fills the link and then brings the escrow, and fails if the connector does not wait.
With real processes, 150 ms apart, in one run each:

| Orders | Paid before | Paid now |
|---|---|---|
| One batch of 500 | 32 | 500 |
| 250 a second for 15 s, atomic | 208 | 3,750 |
| The same, universal | 352 and 537, in two runs | 3,750 |

**Since then,** [a window and a second connection](../claims-on-a-line.md) have replaced this fix.
