# The restart rule

Any replica may come back with an old or empty disk, and an old disk cannot be told from a good one. Stock raft then votes with what it
has forgotten, or panics when a heartbeat names a commit index beyond its log, and its leader never lowers a follower's match index.
[docs/ledger.md](../docs/ledger.md) states the rule that we built.

## The choice: catch up inside raft, or outside it

A returning replica could stay in raft with its vote withheld, and be caught up by the leader. We rejected that without building it. It
needs a leader, which a power cut on all replicas denies it. It also needs the match index to go down, which means changing raft or
forcing an election at every restart.

So a replica copies from a peer with no raft running at all, and only then makes a new `RawNode`. The leader is among those surveyed, so
the log is by then as good as anything that it has counted. The same code serves a follower that has fallen behind the leader's
compacted log: raft's snapshot message is only a hint to go and copy.

The price is that a replica cannot rejoin while another is down. Vouching is a flag for one start and not a setting, because a setting
would be left on.

## What went wrong

- **Five replicas need two rounds of questions.** We asked once. [The model](model-checking.md) lost an entry with never more than two
  disks empty at a time. `TestFiveReplicasSurviveDisksLostInTurn` is that trace, on the real code.
- **A follower could stay behind for ever.** We told raft that each snapshot had failed, so that it would try again. A follower that had
  caught up by itself ignored the hint, and the leader never probed it again. Two of the first twelve seeds found this (fixed in 12d63a7).
- **A reply could overtake its change.** The client took replies from a deposed leader whose changes it had dropped. And the ledger released a
  reply once a stream had passed its cursor, although the escrow might have settled, and moved, since. The seeded test found both.

## What the tests can see

`TestNothingConfirmedIsLost` runs one, three and five real replicas through kills, power cuts, old and empty disks, partitions,
pauses and slow acknowledgements. It passed 1,500 seeds. We then broke the code in nine ways, one at a time, and ran the package's tests:

| Broken | Caught by the 12 seeds that run by default | By a story |
|---|---|---|
| No sync of the log | yes | yes |
| No copy after the survey | yes | yes |
| No survey | no | yes |
| One round for five replicas | no | yes |
| The leader commits before its own sync | no | yes |
| The leader trusts its own clock | no | yes |
| The highest term is not adopted | no | only by one written afterwards |
| A follower acknowledges before its sync | no | only by one written afterwards |
| Reads do not wait for a barrier | no | only by one written afterwards |

We had expected the random test to catch most of these. They need two or three faults within one round trip, which a few seeds do not
produce. The stories and the model carry that weight.
