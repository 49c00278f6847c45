# Timeouts in universal mode

**Problem.** A connector's incoming escrow must outlive its outgoing one by enough to claim, or it pays and is not paid.
Every second of that gap is a second more that a sender's money is locked behind a staller, up to five times over.

**The sum.** A ledger publishes four bounds, and `worst = message + commit + failover + skew`. Then

    gap         = worst(outgoing) + the connector's downtime + worst(incoming)
    last expiry = deadline + worst(last ledger)

The outgoing escrow may be stamped at its last instant; the news then meets a commit and a failover; the connector is down;
its claim meets a failover and a queue. The last expiry lets a signature made at the deadline get in.

| Workload's bounds | Published commit | worst | gap | Six hops: first expiry after the deadline | Allowed |
|---|---|---|---|---|---|
| commit 0, down 0 | 0.25 s | 1.9 s | 4.8 s | 25.9 s | 30 s |
| commit 3 s, down 0 | 4 s | 5.65 s | 12.3 s | 67.2 s | 75 s |

The published commit is 1.25 times the world's plus 250 ms for our own queues, failover is 1.5 s, and downtime includes 1 s
to restart. Doubling the commit bound would have been more comfortable, and does not fit: 89 s.

**What the model added.** The sum is right to the tick, but only if the published failover covers an election, one commit and three
messages, and the downtime covers seven messages as well as the outage. With quick commits both hold. With 3 s commits a flat
1.5 s does not: by arithmetic the 12.3 s gap then covers one badly timed failover (11.8 s), and not one on each ledger (16.1 s). The
larger gap does not fit the 75 s, so we kept the smaller. An operator whose commits are slow should publish the larger failover.

**Options rejected.** A fixed second for each hop, as ILP uses, covers no failover. Gaps that follow measured delays would be
shorter, and a lie: the delay that matters is the one that comes after the escrow is prepared.

**Rarely waited for.** A connector hands back as soon as its outgoing slot is refunded, so a decline or a silent receiver
unwinds at the speed of commits. The full sum is paid only behind a connector that has stopped.

**Stopping early.** A connector or receiver refuses new payments while its oldest unanswered request to a ledger is within
half a failover of `worst`. That alone would oscillate, since refusing empties the queue that shows the delay; so an answer
that took longer than `worst` also keeps it closed for that long again.

**After a restart, read before writing.** Repeating the Prepare would find the outgoing escrow too, but through a commit
that the sum has no room for. A restarted connector reads the slot instead.

Routes are limited to six hops for the same reason as the table: a seventh would pass 30 s.

**Later.** The sum above was too short, and connectors lost money within the bounds: see bugs [9](bugs/009-gap-counts-one-message.md) and [10](bugs/010-generated-failover-too-short.md).
The gap is now 7.75 s and 32.5 s in the table's two rows, and neither fits what its workload allows six hops.
