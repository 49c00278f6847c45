# The log under an adversary

**Problem.** One lying notary and one power cut made the committee's log decide a height twice. We had replaced CometBFT's
gossip, journal and timing, so its record no longer covered us, and the simulator models the log away.

**Decision.** The journal records the engine's state and no longer replays its inputs. The real log runs under a
[seeded adversary](../internal/notary/committee/comet/README.md), which found that fork unaided, and three faults of liveness. We keep CometBFT.

| Code | Schedules | Lost a lock (first seed) | Decided a height twice (first seed) | No progress |
|---|---|---|---|---|
| 774206f | 1,000 | 14 (96) | 6 (1) | 12 |
| **Now** | **20,000** | **0** | **0** | **0** |
| Planted: `replayed-journal` | 1,000 | 16 (86) | 1 (217) | 0 |
| Planted: `forgotten-lock` | 1,000 | 251 (1) | 65 (9) | 60 |
| Planted: `unsynced-vote` | 1,000 | 254 (1) | 136 (7) | 53 |
| Planted: `forgotten-votes` | 1,000 | 0 | 0 | 190 |
| Planted: `ignored-claims` | 1,000 | 0 | 0 | 14 |

So the old journal loses a lock about once in 65 schedules, and forks once in 200 to 1,000. The 20,000 took 9 minutes on eight cores, and
decided 129,000 heights. After a later change to the timeouts, seeds 20,001 to 40,000 passed too.
Of 300 seeds that were run twice, 245 delivered exactly the same packets at the same times.

## The journal

A member counts a second, conflicting vote from a liar only after someone has claimed a quorum for that block. Claims went to
the engine's vote sets directly, so its write-ahead log never saw them. On replay the second vote was refused, the quorum never
formed, and the member came back without the lock that it had taken. CometBFT's own gossip hands over claims in the same way.

| Option | For | Against |
|---|---|---|
| Record the claims too | A small change. | The engine's replay has no case for a claim, and claims arrive on another goroutine, so their order among the votes is unknown. Any other input that the replay misses is the same bug again. A liar chooses how much is written. |
| Ignore claims | With the old journal no lock was lost in 3,000 schedules, against 41 with claims. So the adversary had found this bug and no other. | 75 of those 3,000 stalled: without claims, members that a liar has split never share a lock. |
| **Record the state** | Safety needs only the last step signed and the lock, and both are written with the signature. The size is one block and a few rounds' votes. | It sets the engine's exported round state before starting it, which CometBFT does not promise to allow. |

The first was judged from the source and not built. The old journal is kept as `internal/notary/comet/bugs/replayed-journal.patch`.
The new one needs as many syncs as the old. `TestOneLiarAndOnePowerCutGiveBothVerdicts` now also watches the precommits, and on 774206f
it reports both a height decided twice and two certificates. But with only the old journal planted it passes: under the notaries'
[own rule](forks.md) a member syncs a block before it endorses a verdict, and so restarts with the block and needs no lock. In
`TestOneLiarAndOnePowerCutDecideNoHeightTwice` the liar keeps the deciding precommit to itself, and that fails with the old journal planted.

The lock alone is not enough. After a power cut at every member, nobody may hold the votes that moved the others to a later round.
The planted bug `forgotten-votes` leaves them out of the journal, and stalls.

## What else it found

1. **A lock that was never released.** CometBFT v0.38 releases a lock as a prevote arrives, if the member has reached that vote's round. A member
   that learns of a round by its quorum of prevotes, and skips again before it precommits, keeps the old lock. With two members
   locked on different blocks and the liar silent, every round failed until the test gave up. It showed once in 10,000 schedules. We now apply the rule at every step.
2. **Timeouts that fed on themselves.** The tempo timed a round's voting including the timeouts that it had stretched. So one bad
   spell held it at its limit, and rounds took 9 to 17 s on a healed network.
3. **Members that waited for each other's timeouts.** A proposer with a longer precommit timeout than the rest missed its next turn.
   And a stretched increment for each round made the differences between members pass for slowness, again with a gain above one.

| Seconds from healing to delivery, 600 schedules | Median | p90 | p99 | Longest |
|---|---|---|---|---|
| At first | 0.76 | 7.5 | 56 | over 60 |
| Timing only the waits for a quorum | 0.74 | 3.8 | 33 | over 60 |
| And never stretching the precommit timeout | 0.67 | 3.0 | 7.3 | 19 |

Two in the next 10,000 schedules still took over a minute, until the increment was left unstretched too. In the 20,000 the
median was 0.64 s, the p99 6.5 s and the longest 30 s.
The slow ones that we read followed spells of 30% loss, after which a faulty proposer is given a stretched timeout until the tempo has recovered.

**Our own mistakes.** Ten of the 14 stalls in the first 10,000 schedules went when we mended the test: a member whose power failed at the
very instant of healing was never started again. The referee also saw blocks delivered with too few precommits. A member that had
synced a vote and lost power before sending it used that vote after its restart, unseen. It now sends it first. One stall did not recur in five replays.

## Is CometBFT the wrong part?

No. The one fault of safety came from replaying inputs, which we no longer do. In 20,000 schedules its state machine never broke the
locking rule or panicked, and the one fault of liveness inside it took seven lines to mend from outside. So we did not build an
alternative: any other engine would need the same gossip, journal and timing around it, and those are where the other faults were.
The price has grown, though. We now write to its round state in two places and reach two private fields, so any upgrade must pass
the 20,000 schedules. If a third write is ever needed, look again.

## The bound on a verdict

[docs/notary.md](../docs/notary.md#from-deadline-to-verdict) has the formula, in which d bounds a message's delay and s a sync. A round's timeouts are 150 ms for the proposal, 50 ms for the last prevotes and 20 ms for the last precommits. The formula's counts follow from three facts.

- **An honest proposer's round fails only if it directly follows a faulty proposer's.** Honest members enter a round within d of each other, since the quorum that
  ends the last is passed on. So they all have the proposal in time, and prevote it unless they are locked on something else. In an honest round a lock can be taken only until the member's wait
  for prevotes ends, at most d + s after the first member's. Its quorum reaches the next proposer within the 20 ms that follow, and that one proposes the same block. A faulty proposer can
  keep its block from the next proposer, or show it to one member at the last moment. That spoils one round, in which the proposer after it fetches the block.
- **At most f+2 heights pass.** An entry may just miss one, each faulty member may have a block decided that leaves it out, and the next is honest. The faulty members cannot skip
  far enough to bring the turn back to the first of them.
- **Faulty members have at most f(f+1)/2 turns in those heights.** All f may have a round before the first one's block is decided, then all but the first, and so on.

A height thus has at most 2f failed rounds. From round 2f+1, counting from 0, each timeout is longer by 25 ms times the round's number.
This is an argument and not a checked proof, but the adversary's timed phase tests both the sum and the first fact.

**Slower committees.** After a round whose votes were slow, the next proposer has up to 250 ms. A member that is more than some 60 ms from a quorum of near ones loses its turns.
A committee that is slow all over stretches the first two timeouts, to at most 8 s and 1.6 s, until a proposer has three times as long as a
round's votes take to arrive. It goes by the (f+1)-th slowest proposer's rounds, so faulty members cannot stretch them, and a slow round that is 30 s old gives way to any quicker one.
So that there is one, an idle log with stretched timeouts decides about f+1 empty blocks every 30 s. When a committee first becomes slow, or all its members restart, several rounds fail before it has learned that. The timeouts also
stretch with the backlog, to at most 375 and 150 ms. So that a block can arrive in that time, an honest one has at most 576 KiB. A slow committee adds the time that its votes take, up to 750 ms in all, and its blocks grow in proportion, up to 1 MiB. A proposer whose link has ended, or that did not vote at the last
height, gets none of that. In a height's first round the height before also counts, since its votes may be on their way. Faulty members can make 2f+1 votes come early, so in a slow committee a member that has not precommitted waits for the rest
at least twice as long as a round's votes take, up to 400 ms. Where they take over 75 ms there is no gap between blocks. Lost votes are repeated after 300 ms, however slow it is. And a receiver's wallet
refuses new payments under a committee that has left an answer without a verdict for some 3.5 s.

**Measured** on real processes, on a busy machine, when a proposer had 250 ms: seven members, with each of the 21 pairs faulty in turn for 3 s, so
including every pair with consecutive turns. The time is from the deadline of a payment that nobody answers until each
of its refunds was seen committed, some 8,500 in each run.

| Two members | Median | p99 | Longest |
|---|---|---|---|
| killed | 250 ms | 723 ms | 921 ms |
| paused, so that they let their turns time out | 248 ms | 753 ms | 915 ms |
| lying, equivocating and censoring | 126 ms | 284 ms | 325 ms |
