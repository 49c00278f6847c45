# A claim behind dust

**Problem.** A member could take an honest connector's money in universal mode. It paid itself through the connector, claimed at the last moment,
and made sure that the news of the claim stood behind 380 MB of one-cent escrows in the connector's stream of changes. The connector heard
too late to claim in turn. The same trick worked on a connector that had just started, or whose ledger had just changed its leader.

**Decision.** We gave the claim a path on which nobody else can put work, and made every other queue on the way fair.
[docs/ledger.md](../docs/ledger.md#sharing-the-ledger) describes the result. The table shows the time from the thief's claim to the settling
of the escrow that pays the connector. Each figure is one run on real processes, on a machine of 8 cores. "Before" is d268053, the commit before the fix.

| Attack | Before | After |
|---|---|---|
| `TestAMemberRobsAConnector`: the dust expires just before the claim | **robbed**; it took 7.7 s, and had 6.0 s | 16 ms |
| `…ThatRestarts`: the connector starts, with the dust held | **robbed** | 57 ms |
| `…ThatRestarts`: its standby starts instead | **robbed** | 64 ms |
| `…AcrossAFailover`: the dust expires, and the leader dies | **robbed** | 184 ms |

## What was decided

**Fairness alone does not save the connector.** The thief is the origin of both the dust and the large payment, so a fair queue by origin
delays the very claim that matters. Ordering by amount would let it steal small amounts. What works is to let the news of an execution skip every queue, to claim
in order of expiry, and to refuse payments once 8,192 expire in one second. Then the work ahead of a claim has a bound that the connector chose itself.

**A window and a backlog, not smaller changes.** Leaving the route out of a refunded escrow would have defeated the reproduction, but not 400,000 small escrows,
nor the held ones that a starting connector must read. Nor would it help a wallet, whose customers wait behind each other's dust.

**An index for a stream that is behind.** After a start or a failover the stream must be read from the book, which takes as long as others like. So the store
indexes executed universal escrows by payer, and a connector reads that until its stream is live. A list in memory would have been lost when a replica restarted.
Having the connector read each outgoing slot near its expiry would not help one that has just started, since it does not yet know its slots.

**The leader queues expiries.** Every replica used to refund all that had expired when it applied an entry. Taking turns there would have made the state of a
fair queue part of the book. Instead the leader queues a hand-back for each, and the book only checks the time. That costs more in total:
`BenchmarkExpiries` went from 255 and 275 ms to 441 and 506 ms, now spread over many entries. `BenchmarkEscrow`, an atomic escrow's whole life on three replicas, took 129 and 116 µs before and
103 and 131 µs after, on a busy machine, with 208 allocations in place of 190.

On `corridor` at 18 million an hour, a payment took 0.93 and 0.92 ms of CPU before, and 0.89 and 0.92 ms after. The first of those four runs fell behind and failed its marks; the others passed.
With a connector flooding a line of three ledgers, 99.76% of 5,937 other payments were paid within a second, and the audit found no breach.

None of the other options here was built. Each fails one of the attacks by its design.

## With the fixes taken out

We ran the first attack again, with the connector up, after all the later changes. In every row the connector also left the junk alone, and did not hand it back.
Each row is one run on 8 cores.

| Also taken out | From the thief's claim to the connector's |
|---|---|
| The stream's window | 10 ms |
| The window and the `Executions` poll | 22 ms |
| The poll and the turns of expiries, so that they all went at once | 10 ms |
| The window and the turns of expiries | 103 ms |
| All three | **Robbed** of 30,000,000 cents: it took 7.3 s, and had 5.8 s |

So any one of the three stops this attack by itself. We had expected that taking out the window would be enough, and had not counted the turns of expiries as a defence.

## What went wrong on the way

- **Another fix blunted the attack.** Once connectors handed back escrows that they could not read, the dust no longer stayed parked, and the attack passed
  without this fix, in 5 ms. It now parks its dust while the connector is down, and fails if the dust has gone.
- **A flood of junk in real time robbed nobody,** even before the fix: the connector claimed in 48 ms, or 220 ms across a failover. The ledger took only some 3,000 large escrows
  a second, which the connector could read. The danger is in what can be saved up and released at once. That test could not fail, and was removed.
- **Fairness looked like slowness.** The simulator's flood found a connector refusing everybody with `ledger_slow`, because its voids of junk waited their turn.
  Voids and hand-backs are no longer timed.
- **Half of what is left is not enough for space that is held for long.** We expected n greedy accounts to leave a part in n+1. That holds only while
  they keep releasing. Accounts that come one after another each take half of the rest, so 20 left no room for one more escrow. These rooms now have a reserve for light users.
- We first let a reply go ahead of its change when a stream was behind. `TestNothingConfirmedIsLost` caught that, and a claim's change now goes ahead with its reply.

## What remains

- A connector or a wallet that starts, or loses its leader, takes no new payments until its stream has caught up, and parked dust lengthens that by some seconds. Its claims do not wait. [That was mended later.](reserved-claims.md#two-smaller-gaps)
- Every slot is kept for good, and a payment of one cent to oneself is as free as a void. A limit on the rate that spared a busy wallet would still let a member fill
  a disk in days. That needs a horizon after which slots are forgotten.

## A ledger that makes up escrows

A review found, by reading, that a ledger could exhaust the memory of a connector that trades on it, and of its standby. With both down, the connector could lose payments
between two other ledgers. `TestALiarCannotExhaustOurMemory` and its twin for the standby confirmed five ways. In each, the heap grew by as much again when the liar sent as much again.

| The liar sends | Growth for each escrow, before | The bound now |
|---|---|---|
| Older escrows, and never says that its stream is live | 9 kB, or whatever it pads them to | A room of 200 MB for each ledger, shared by senders |
| Escrows that it says we paid | 50 bytes | As many as we can carry |
| Huge notes; huge names | their size | Notes are dropped, and such names ignored |
| Escrows dated before the standby began | 1.5 kB | The same room |

We thought of slowing the ledger's stream instead of skipping escrows, which would lose nothing. But an older escrow waits for reads on *other* ledgers, so one silent ledger would then stop
an honest one's stream. Skipping is safe within the published bounds, since executions are read from an index of their own. It matters only to a connector that was down for more than twice its gap,
and then only for a sender who had more held than the connector could have forwarded.

## What a connector takes on one ledger's word

A connector keeps only a bounded amount on one ledger's word, and so does its standby. After a start it looks into 200 MB of each ledger's older escrows, shared by their senders.
It skips any more, which then come back at their deadline or expiry. That loses no claim, because it then reads the other ledgers' executions back to the time of the oldest universal escrow that it skipped.
It reads such history a page at a time, newest first, and only after the executions of the last gap. So neither a long history nor another ledger's long bounds delay a claim that is due.

What a ledger says that the connector has already forwarded there takes a room of 200 MB for that ledger alone, and any more is forgotten, which loses no claim either.

A ledger could also make up executions, and so waste the reserved claims of payments between two others. So a standby, or a connector that knows of no such forward, first checks the signature
against the terms that the ledger shows, 256 a round, and names their payment in its claim. After a false one it pays out nothing more there in universal mode.
The claims for each outgoing ledger have their own queue and window, and take turns. If one is refused as `bad_signature`,
the connector logs that, drops the rest of that queue, and takes no universal payment between those two ledgers until it restarts.

Any ledger of the directory can try these things, since a standby watches them all for claims, and a restarted connector any that greets it. One with which there is no pair cannot keep either from being ready, or a connector from draining.
Only 32 claims that are its hearsay are at each other ledger at once.
A connector remembers up to 65,536 of the escrows that a ledger has shown, and a million with those that it forwards or has notice of.
