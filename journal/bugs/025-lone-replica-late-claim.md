# 25. Hundreds of hostile members make a connector's claim late at a ledger of one replica, and take its money

- State: fixed
- Class: A
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestManyMembersKeepAClaimFromALoneReplica`, `TestAPressingClaimOvertakesWhatAFloodedLeaderHasNotRead`, `TestEveryRequestReachesALeaderThoughItAnswersNone`, `TestAnotherPartyHasItsTurnInTheLine`, `TestPressingClaimsKeepNothingElseOutOfTheLink`

**How it showed.** A thief had the connector fill its link to the incoming ledger with voids, while 600 members flooded that ledger. It then claimed the outgoing escrow at the last moment.
The connector's claim was read after the expiry. That broke promise 2.

**Cause.** A claim shared one ordered link with thousands of the connector's other requests, which the leader reads in turn among all members. The way round that is a copy to the followers, and a lone replica has none.

**The fix.** With a lone replica, the queue is now at the connector, where a claim can overtake it (`ledgerclient/narrows.go`). At most 32 requests may be unread in the link. Replies, and the answers to an `Echo`, show what has been read.
Pressing claims and polls for executions do not wait. The limit also covers what else could fill the link: claims that are not yet pressing, requests that were refused as `busy`, and those repeated on a new link.
A replica reads at least one message in each round from a payee whose escrow is about to expire, so the wait behind those requests no longer grows with the number of members. The wait behind other pressing claims still did, which was [bug 268](268-pressing-claims-fill-a-link.md).

A second connection for claims would have cost no throughput. But it changes the protocol, and every rule that gives a member one link and one turn.

**What it costs.** A connector makes at most 32 other requests of a lone replica in each round trip. By arithmetic that is 160 a second at 200 ms; it was not measured. Ledgers of three or five replicas, and wallets, have no such limit. Since [bug 800](800-batch-to-a-distant-lone-replica.md) it applies only while there is something to claim. No format changes.

**The tests.** The attack used to fail only in some runs. It read 600 members' configurations after the bait was set, and when that was slow no time was left to fill the link.
It now reads them first, and fails if it causes too few voids. Its members, flood and times are the same, and it shares its set-up with `TestManyMembersKeepAClaimFromBeingRead`.

| | Runs | The connector's escrow, after the thief's claim |
|---|---|---|
| Without the fix, three cores | 2 | refunded, after 6.2 and 6.4 s |
| With it, three cores | 2 | executed, after 0.2 and 0.8 s |
| With it, eight cores | 6 | executed, after 0.1 to 1.0 s |

`TestAPressingClaimWaitsBehindLittleInALoneReplicasLink` shows the cause every time, with a replica that reads one message in each round. Without the limit, the claim is behind 4,600 to 7,500 unread messages, by each of four ways of filling the link.

**Since then,** [a window and a second connection](../claims-on-a-line.md) have replaced this fix.
