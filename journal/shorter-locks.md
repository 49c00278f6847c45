# Shorter locks

**The problem.** Six universal hops could lock a sender's money for 40.65 s beyond the deadline, and the workloads allow 30.

**The decision.** A reading of executions waits for no barrier, for everybody. A connector that promises always to have a node running may also leave its own restart out of the gap. That is off by default.
**A connector with no standby still misses the 30 s.**

| Messages of 100 ms, commits of 250 ms, failovers of 1.5 s, clocks within 50 ms | Gap | Six hops | With commits of 4 s |
|---|---|---|---|
| Before | 7.75 s | 40.65 s | 171 s |
| Executions are read without a barrier | 7.25 s | 38.15 s | 131 s |
| And `standby_claims` | 5.35 s | 28.65 s | 122 s |

These are sums, and not measurements. `lab/models/gap.pml` holds with each, and fails with one tick less. The simulator runs the short gap with ledgers at their bounds and connectors down for up to 12 s.

**Why no barrier is needed.** A signature is good whoever shows it, and the reading is repeated until the stream is live. A new leader serves only once it has applied an entry of its own term, so it has all that was committed. A deposed one is the failover that the gap already allows for.

**A takeover nearly took the gain away.** It is a restart, so the standby dropped its links just when its claims were needed, and only the second of downtime would have come off the gap.
The model's `TAKEOVER_STOPS_CLAIMS` shows that. A connector's waiting core therefore goes on beside the active one for over a gap.
The simulator runs both cores, in `TestSeedsInWhichAConnectorClaimsThroughItsTakeover`.

**The short gap was too short beside a lone replica,** as [an independent trial](standbys.md#an-independent-trial) found. The sum has the new leader make the link, and no leader can dial a standby. That is [bug 1882](bugs/1882-short-gap-beside-a-lone-replica.md).

**Why it is a setting.** The home ledger could tell a connector whether its partner stands by, and the gap could follow. But one ledger's lie could then cost money on two others, and each restart would change the price list.
After a site is lost, the lone node's gap still covers its restart together with one failover, but not with two.

## What stands in the way without a standby

The gap would have to be 5.62 s. Of the 7.25, the two failovers are 3 s, the downtime 1 s, and 24 messages 2.4 s.

| Not done | Would save | Why not |
|---|---|---|
| Count on a new leader having its links already | 0.8 s | A lone replica leads as it starts, and has none. |
| Send the reading to every replica with the greeting | 0.2 s | Followers would have to serve it. |
| Publish a failover of 1.2 s | 0.6 s | We measured 0.69 and 0.74 s from a silent death to the new leader, with sites 10 ms apart. But a split vote adds 0.5 s, and messages at their bound 0.5 s. |

All three give 5.65 s, and with the shorter failover on the last ledger six hops would just fit, with no slack left in a bound on which connectors stake money.

## Who gets the short lock

The workloads with standbys have it, unless their bounds let a connector be wholly down. The connector's guide now turns it on once the standby is ready, and its test checks that. `relay keygen standby` does not, since no standby is running yet.
A ledger with the wider bounds that `relay keygen` writes still misses the 30 s: six hops then take 44.6 s.
