# What relay assumes of etcd raft, CometBFT and Pebble

**The problem.** Relay uses all three in ways that their own users do not: raft with a log that is not yet durable, CometBFT's state machine with no reactor and no write-ahead log, and Pebble with a scheduler meant for its tests. The tests show that this works on the runs that they make, and nobody had checked it against the sources.

**The result.** We read the functions named below, in raft 3.7.0, CometBFT 0.38.27 and Pebble 2.1.7. **One assumption was false,** and is fixed as [4600](bugs/4600-a-lone-notary-forgets-its-last-verdicts.md). That one was also tried, and the rest is by reading alone. Read these again before raising any of the three versions.

## etcd raft

| We assume | The source | Holds |
|---|---|---|
| `Propose` copies its data. | `appendEntry` clones each entry. | Yes |
| A leader counts itself before our sync, and that commits nothing early. | `Advance` steps its own acknowledgement and vote. We hold back followers' acknowledgements and requests for votes until the sync, and apply only what is synced. | Yes |
| A heartbeat's context is an eight-byte count. | `heartbeatCtx`. This is private, so it is the likeliest to change. | Yes |
| A barrier waits for a quorum, and for a commit in this term. | A lone voter's is answered at once, even before such a commit. `Leading` covers that. | Yes |
| `plausible` keeps out an answer that would make raft panic. | `maybeAdvance` panics if a quorum answers beyond its own count. Ours is higher after a time as a lone voter, but replicas only echo the count. | For replicas that do not lie |
| A follower that is never ticked can still vote. | Its lease on the leader never ends, but `MsgForgetLeader` ends it unless reads use leases. | Yes |
| Members can change when a record is appended. | `applyConfChange` asks nothing of the log, and `hup` looks only for raft's own kind of entry. It panics on leaving a joint configuration twice, which `View.Append` prevents by keeping one record pending. | Yes |
| A snapshot may be only a position. | `maybeSendSnapshot` needs an index above zero, which a compacted log has. We never give one to a follower's raft. | Yes |
| A commit beyond our log's end must be kept out. | `handleHeartbeat` would panic, and `stepRaft` surveys first. | Yes |

## CometBFT

| We assume | The source | Holds |
|---|---|---|
| The lock is taken before its precommit is signed, so the journal saves both. | Each branch of `enterPrecommit` | Yes |
| A refusal to sign only skips that vote. | `SignAndCheckVote` calls it recoverable, and takes back the time that we set. | Yes |
| `release` is the engine's own rule. | `addVote` has the same three conditions. | Yes |
| A restored round outlasts the start. | `OnStart` goes on past a log that it cannot replay, and `handleTimeout` drops the timeout of round 0. | Yes |
| No clock can stall the log. | The tolerance for a block's time is off unless it is set. This version accepts either of two medians, and with a power of 10 neither can be a liar's. | Yes |
| A proposer cannot shift that median by renaming votes. | `VerifyCommit` checks each address against its place. | Yes |
| A liar cannot make the engine hold a huge block. | `defaultSetProposal` bounds the parts, and `addProposalBlockPart` the bytes. | Yes |
| Only our draining keeps the statistics from blocking. | `handleMsg` sends one for each vote or part that it adds. Each step and each peer's message drains them. | Yes |
| A claim of a quorum may come from another goroutine. | `SetPeerMaj23` takes both locks. | Yes |

## Pebble

| We assume | The source | Holds |
|---|---|---|
| With no write-ahead log, `Flush` makes every earlier batch durable, even one that went round the memtable. | It waits for the last in the queue. `flush1` takes a prefix of that, and signals only after the manifest's update has succeeded. | Yes |
| A failed flush is tried for ever. | `flush` reports it and schedules another, which is why both stores fail at the first report. | Yes |
| An empty `LogData` with `Sync` covers all earlier writes. | The batch is not empty, and `rotateWAL` closes the old log first. | Yes |
| Compactions go on with no periodic granter. | `Done` grants the next, and each flush asks again. The granter only notices a higher limit, and ours is always one. | Yes |
| **Damage to the write-ahead log is reported.** | `readAheadForCorruption` looks only in later blocks, and a store's first log is made before its format has the records for that. | **No** |

We did not read Pebble's tables, caches or compaction picker, raft's flow control, or CometBFT's cryptography.
