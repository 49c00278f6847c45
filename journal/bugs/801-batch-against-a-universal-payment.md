# 801. A batch to a distant ledger of one replica is mostly refunded, and its connector blamed, while a universal payment comes the other way

- State: fixed
- Class: B
- Takes: plain use
- Found by: a developer
- Tests: `TestABatchToADistantLoneReplicaIsPaidWhileAUniversalPaymentComesTheOtherWay`, `TestALoneReplicaKeepsTheTimeThatItPromises`, `TestAWideLinkHoldsWhatTheReplicaHasPromisedToRead`

**How it showed.** As [bug 800](800-batch-to-a-distant-lone-replica.md) did, but only while the distant ledger held a universal escrow that paid the connector, or a claim there was unanswered. One was enough, and anyone with an account there could park it.
150 ms away, 468 of 500 orders were refunded as `stalled` by the connector. No money was lost. A ledger of three replicas was not affected.

**Promise broken.** A wallet avoids a connector at fault, and blames no other (P33).

**Cause.** The connector may have to claim, so it puts no more in its link than a flooded replica is sure to read in 32 rounds ([bug 25](025-lone-replica-late-claim.md)).
A thief can make the connector's share of a round as small as one message, so that was 32 requests in each round trip. The connector took on more payments than that, and their escrows waited for longer than the wallet allows.

**The fix.** The replica now promises more, so the same 32 rounds hold more. It gives a connector at least 1 ms of each round while one of its escrows is due, and says so in its stream.
A connector that has been told may have 1,024 small requests unread. One that has not keeps to 32. [The ledger's page](../../docs/ledger.md#reserved-claims) has the rules.

Only 16 connectors get that promise, since a round must stay short however many members are hostile. For any others the bug remains, as [bug 850](850-seventeenth-connector.md).

The connector could have worked out a limit from the size of the directory, with no change of protocol. But its directory is not the ledger's: its operator may have expelled the thieves, and the keeper can admit hundreds while the link is full.

**What it costs.**

- `Changes` has a new field, `wide`, which older nodes skip. Until both the ledger and the connector are upgraded, all is as it was.
- A flooded lone replica's round can be 16 ms longer, if all 16 connectors flood it and have escrows due.
- A claim could be behind a megabyte on the line, which was [bug 851](851-wide-link-on-a-slow-line.md). The bytes now have a limit of their own, and the runs below were made before that.
- The promise is of time, so a replica that needs over 30 µs to read a request takes more than 32 rounds to clear the link.

The limit is higher, and not gone: some 3,400 requests a second at 150 ms, by arithmetic.

**The tests.** The first fails in the simulator without the fix, where 128 of 200 orders were refunded. The others check each side of the promise.
With real processes, 150 ms apart and with one universal payment held the other way, in one run each:

| Orders | Before | Now |
|---|---|---|
| One batch of 500 | 32 paid | 500 paid |
| The same, with the ledger or the connector not upgraded | | 32 paid |
| 2,000 at once, from 40 accounts | | 2,000 paid |
| In place of those, 250 universal orders a second *from* that ledger, for 15 s | all paid, the connector avoided | all paid, nobody avoided |

The attack of bug 25, with 600 members, now meets a wide link. On three cores the connector's escrow executed 0.1 and 0.4 s after the thief's claim, in two runs.
With a replica that made the promise and did not keep it, that took 5.6 s.
