# Binding a disk to its place

If two replicas of three were started elsewhere from copies, while the old machines were only cut off, there were two ledgers ([bug 311](bugs/311-majority-started-from-copies.md)). To the copies that looked like a power cut.
Now the superblock has a digest of the machine's identity and the folder's path, which a copy does not take along. Disks that have moved wait for `--old-machines-off` if they make a majority, together with any demoted replicas.
That also let us delete most of the rule for pauses, which had stopped sound ledgers.

| What happens to two replicas of three | Before | Now |
|---|---|---|
| They are cut off, and started elsewhere from copies | two ledgers | the copies wait for the word |
| They freeze, and are started elsewhere from copies | the old ones wait for the third | the copies wait for the word |
| They pause for 2 s, while the third is down or has lost its disk (bugs 312, [457](bugs/457-lost-disk-and-a-pause.md)) | the ledger waits for an operator | it goes on within 3 s |
| They freeze and are replaced, by a false word or by clones, and thaw in reach of the third | the old ones stay out | the same, if it answers within 1.5 s and remembers |
| The same, with the third out of reach or empty | the old ones wait | **two ledgers** |

## What is left, and why

A clone that keeps `/etc/machine-id` and the path reads all that the original would after a power cut. The original, if it is cut off with its partner, sees only that the third has failed. Each must go on, and no message passes between them.
The same holds if the operator's word is false. Only a key in hardware, or a lock outside the ledger, could tell them apart. A member that has seen both ledgers shows one a head that it lacks, which stops it, but only after the fact.

The last row of the table is a loss. We accepted it because the old pair sees there just what it sees in the third row, so one of the two had to give. The third row takes only ordinary faults.
The last takes a false word or a clone, and with either of those a pair that was *cut off* made two ledgers before as well.

We thought of deleting the question after a pause altogether. But a hung hypervisor is the likeliest reason for a false word, and the old pair could then confirm a transfer in the millisecond before the third fenced it. So it stays, with a bound of 1.5 s.

## Old machines

An old machine that is switched on again was a third way, which took neither: see bugs [1300](bugs/1300-old-machines-come-back.md) and [1303](bugs/1303-nobody-knows-of-the-move.md).
The rule is now that **no survey rests on a moved replica's answer, unless a majority that have stayed are running, or the operator gives the word.**

| Option | Stops old A and B beside an empty or older C | Price |
|---|---|---|
| Ask the operator after a power cut that cost a disk | not if C is older | An ordinary fault needs an operator. |
| Ask at every move, or at each that leaves a majority behind | no: it only makes the word false | A flag on routine work, which operators would script. |
| A command that marks the old disk as given away | only after planned moves | A command and a state. Deleting the folder does the same. |
| **The rule above** | yes | A move during a general stop needs the word. |

Only the last was built. A move with no word has been answered by running peers, which synced it first. So when A and then B have moved, B's old disk knows that A's was left.
Every survey at the old site needs A's answer. No majority is running there, since only B can be: a running C has passed a survey, or knows of both moves.
The price cannot be avoided. A power cut with a move of A reads just as B's old disk, an older C and a further copy of A would.

The first fix believed a peer about places only if its log was not behind. A follower that lagged was then not believed, and on an idle ledger an old disk could be.
A count of moves orders the reports exactly. It also replaced the superblock's `Place` and `Moved`, and the mark for a replica that had been seen in several places.

**What no replica can see.** Suppose that B's old disk has itself been replaced, by an older or an empty one, and C's too. Then no disk at the site is from after the first move, and each reads just what it would after a power cut on that day.
That is a majority of disks put back without a word, whether or not anything has moved. The ledger waits for its members' heads as it starts, stops before it answers, and says who showed that it has gone back.
The way out is the guide's: the right disks, or a restore. `TestASiteThatIsPutBackToBeforeAnyMoveStopsAtAMembersHead` shows the stop, and `TestALedgerOnOldDisksServesNobodyAndStopsUntilItIsRestored` the way out.

The Spin model has the earlier rule, which the new one only narrows. It does not model old machines that start again.

A reviewer noted that a disk which is both demoted and moved still counts among the majority that have their own logs. Neither of us found a schedule that makes two ledgers of that.

## Demoted replicas count as moved

With Z demoted, suppose that Y is started elsewhere, and X later loses its disk. X's survey may reach the old Y, and no third would contradict it. The model shows that with `TWIN NO_WORD`. So one of two voters moves only on the word.

An empty disk has no place, yet one of two voters should refill without an operator. So peers remember where each replica last spoke from. A new disk in that same place has not moved, since two processes cannot hold the folder's lock.

## The identity

It is `/etc/machine-id`; on macOS the platform's UUID, which we could not test; and otherwise the host's name. We left out the firmware's UUID, which only root can read, and network addresses, which change.
The folder is its absolute path, with links followed. An inode would survive `mv`, but a backup that is copied back in place would then count as moved.

The price is that a majority in containers with random host names wait for the word at each general restart, and so does a lone replica whose folder is renamed. `relay up` gives the word itself when it runs a whole network, since it then holds every address.

## One state file

`founders`, `incarnations`, `unfilled` and `genesis` became the superblock, which also has the place and the roster. Setbacks and `begun` went with [eras](eras.md). Four small files remain, each for a reason.
`lock` is a lock. `synced` is written after every sync of the log. `corrupt` is written when the disk is known to be bad, and is the operator's to remove. Pebble's manifest keeps its witness in the store.

The superblock is written *after* the log in one job, so it can say that a disk is filled in the same sync that fills it. The old order needed a second job, and left a moment in which a replica had voted and was still marked as empty.
The file has its contents twice, which replaced the code that searched a damaged `founders` for a number that could still be read.

A folder of an earlier release has no place, and the start that converts it binds it.

## Tests that were replaced

Five tests started successors from copies with no word, and checked that the frozen pair stayed out beside a third that was silent, empty, or corrupt. `TestTwoReplicasThatFrozeTogetherDoNotMakeASecondLedger` now checks that such successors never serve,
and `TestFrozenReplicasAskWhetherTheyWereReplaced` has the false word. Together they are weaker by the table's last row.
Two tests of a majority of empty disks that served on the word became `TestAMajorityOfEmptyDisksDoNotServeOnAnyWord`. Two that wanted a pause to stop the ledger now want it to go on.

## Vouches and pauses

A vouched start reaches only a majority, so a vouch is also your word that no other process of that replica is left. It does not [allow a move](bugs/2915-a-vouch-allows-a-move.md).
A vouch does not outlast a later start elsewhere. A peer takes a vouched process's incarnation only in place of the disk's previous one, or of one no higher than the last that a peer confirmed to that disk.
Any other may be a successor's, so the process stays out, and says that "the vouch does not hold".

A process also asks its peers whether it has been replaced, if its clock has moved on by 2 s between two inputs. Meanwhile it ignores Raft's messages.
It goes on when a voter that has no such pause to account for knows of no successor, or when none of its peers does. It waits 1.5 s for a minority that is silent.
A process that was paused for 1 s while it was starting puts off its survey while any peer has heard another process of that replica in the last 15 s. One that was only cut off [takes its place back](bugs/313-cut-off-starting-twin.md), which loses nothing.
