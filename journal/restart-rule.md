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

## Disks that a survey cannot judge

In these cases a starting replica cannot rely on its survey. It then stays out of Raft, keeps asking, and says why in its log and at `/readyz`.

- **An answer may be from a replaced machine.** Each answer has a digest of the replicas' keys, as the directory *on the sender's disk* has them. It counts only if that is the asker's own,
  and the survey begins again if the asker's changes. So a successor rejoins only once every other voter knows of it for good, and one of those is in any later survey.
- **A disk is from another history,** such as a trial before the ledger went live. Terms and indexes cannot show that. So each start has a random number, its *life*, and a new disk keeps as its *founders*
  the lives of all who answer its first survey, and all their founders. Any two disks of one history then have a founder in common. Two that have none never count each other's answers, or copy from each other,
  and an empty disk that hears from both waits. The operator empties one. A restore begins a new history.
- **The ledger may not be whole.** A disk is *unfilled* from when it begins empty until it has caught up. The ledger is whole if a majority have their own logs, or if a voter is still running and the unfilled voters are a minority.
  A log that was set aside as corrupt counts, unless it goes further than the best that is left, or is too damaged to say. The operator then puts the disks back.
  Otherwise the replicas wait for a restore, which begins a new era. Only that, or a first start of every replica, lets a majority of empty disks join.
- **One log that was set aside goes further than any that is left.** Its tail may never have been committed, or the peer that shared it may be on an old disk. To keep it is right in both cases.
  So its replica copies from a peer, and then *salvages* as much of that tail as it can read, and every other starting replica waits for that. If the log begins beyond the end of the best that is left,
  what lies between is only in the corrupt store, and they all wait for the operator to put that disk back.
  A log is salvaged only if it is surely of this history: it has a founder in common, or it continues the live log and has its last entry. If [nothing shows that](bugs/436-log-of-unknown-history.md), they wait too.
