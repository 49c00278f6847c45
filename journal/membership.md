# Replicas that come and go

**The problem.** A ledger's replicas were fixed for good. A lost one left the ledger with no fault to spare until an operator replaced its machine, a ledger could not grow, and the newest copy elsewhere was last night's backup.

**The decision.** The ledger's signed entry lists each replica as a voter, a spare or a follower, and every leader brings the roster in the log into line with that, by one joint record.
Adding, removing, replacing, a spare's taking over and a following copy are all that one mechanism. A replica without a vote is not in the roster at all, and a change has no state to resume.
[docs/ledger.md](../docs/ledger.md#members) has the rules.

These are real processes on four cores of a busy machine, with 200 payments a second offered, half of them universal. The times include the commands, and the start of each new process.

| Change | First run | Second run |
|---|---|---|
| One voter to three | 1.3 s | 0.7 s |
| Three to five | 1.0 | 1.1 |
| Five to three, with the leader among those removed | 0.4 | 0.5 |
| A voter is killed, and the spare votes | 6.1 | 6.0 |
| The voter's machine is replaced, and it takes its place back | 0.8 | 0.7 |
| Paid, and failed | 3,336 and 0 | 3,084 and 0 |

In another run all three voters were swapped for three others ten times, with the leader or every replica killed at one of five steps. It paid 1,770 and failed none.

## The options

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does the operator ask? | By the entry's `features`, which were signed already and unused. | A command in the log. The entry must change anyway, for keys and addresses, and two sources could disagree. |
| What is a replica's ID? | A checksum of its name. | A number from the roster. An empty disk would not know its own, and two uncommitted records could give one number to two names. |
| One member at a time? | Any number, in one joint record. | Single changes stop at two and at four. And the last removal would be committed by one member alone, so an old disk could go on with the one that was removed. |
| When does raft hear of it? | When the record is appended. A leader tells it just before, and a follower makes its raft afresh. | When it is applied, as etcd does: after a restart that is long ago. |
| How does a follower get the log? | As raft's learner, from the leader. | Fetching it, as a copy does. That would need a long poll, and a second way to say that a newcomer keeps up. |
| When does a spare step in? | With the demotion, after 6 s. | After minutes. The spare is warm, so to swap and swap back costs two records, and two voters are fragile. |

None of the rejected ones was built.

## What the model found

`roster.pml` now has sets of members. We wrote the code while it searched, so its first two finds were in code that had passed 150 seeds, every story and the runs above.

| Variant | The run that loses a commit |
|---|---|
| `OUTGOING_MAY_STAND` | C is elected while the record that removes it is pending. The old leader A sees the record committed, acknowledges C's entry, and comes back on an old disk. Its survey skips C. |
| `INCOMING_MAY_STAND` | Only A and the newcomer D have the record. D is elected. A acknowledges D's entry, and comes back empty. Nobody whom it surveys knows of D. |
| `MINORITY_OF_PRESENT` | The outgoing member loses its disk just before the commit, and another just after. That is one of the new three, but two of the old. |
| `FORGET_OLD_MEMBERS`, `IGNORE_NEW_MEMBERS` | Only one of the two majorities is asked. |
| `ALONE_ASKS_NOBODY` | A disk from before the ledger grew serves alone. |

Stock Raft lets both kinds stand, and needs that: either may have the only log that can win. So here such a replica offers its log, and one that stays copies it and stands. The third is now a stated assumption.
The searches that hold have up to 5.7 million states. An election is one step in them, so a vote that is forgotten during a change rests on our argument, and on the seeds.

The model does not cover an image of a lone machine that has the old *directory* too. That serves, and uses terms again. We first had it stop at the real leader's heartbeat, which a restart could beat.
New founders at each lone start would have closed that, but every honest backup from before the growth would then need an operator. So a lone term adds a random mark to the roster, and disks whose marks part are of two histories.

Our other wrong guesses:

- A follower made its raft afresh on hearing that the record was committed, and the leader's word to stand was the message that told it. It now does the first before the second.
- An empty newcomer that was the only listed voter gave up each round of its survey before any answer could come.
- A spare that takes over also clears the alert for the demotion, so nobody would have learnt of the loss. `RelayReplicaMissing` is for that.

## The format gate

The roster has a revision, which a leader raises when every listed replica's present process reads it. It cost one field in the roster, one in a survey's answer, and 50 lines. The first revision is one that a large book wanted anyway:
an account's row leaves out the wallet's 64 bytes. Rows travel in snapshots, and the older program takes such a row for damage, so it really needs the gate.
The older program in CI is this tree with the reader compiled out. It is not an earlier release, since none has the gate. The first roll, with half the payments universal, paid 2,476 and failed none.

We considered a command for the switch, which would keep a way back after the last upgrade. An operator who wants that can hold one follower back.

[The next page](large-book.md) has what a follower lacks, and what a copy costs.

## What is left

- **A leader that dies while a change is pending** needs a majority of the old members to replace it. If a spare is just taking over, that is both the others, so for a few milliseconds the ledger is as fragile as it was before.
- **A spare does not know its site,** and the first by name is chosen.
- **An entry that drops a voter outright** works only while a majority of the rest stay up. The command takes two steps for that reason, and nothing enforces them on an entry that is edited by hand. That was [bug 6400](bugs/6400-a-dropped-voter-stops-the-ledger.md), and running replicas now keep their links with such a voter until it has lost its vote.
- **A newcomer's archive** fills from its peers in the background, and its vote does not wait for that.
- [Bug 313](bugs/313-cut-off-starting-twin.md) can now be avoided, by giving a successor a new name, but is not closed. Nor are 436 and 1325.

## Tests that were changed

The cases that a ledger must keep its nodes' names went with that rule, from `TestEntriesThatNoNodeTakes` and from the test of `relay check`.
`TestALoneReplicaFindsDamageToItsLogAfterAPowerCut` damages byte 100 and not byte 40, which the mark moved into the log's first record of entries. Two tests expect the new IDs.

## An independent trial

Someone who wrote none of this read the rules, and aimed at where they meet a restore, an upgrade and a failed change. That found four bugs, which are fixed. Random faults found none of them.

| Bug | What happened |
|---|---|
| [1840](bugs/1840-voters-left-behind.md) | After a restore at a follower, the old voters came back, and two leaders confirmed changes. |
| [1841](bugs/1841-upgraded-disk-guesses-members.md) | An upgraded replica took its members from a changed entry, and lost two confirmed issues. |
| [1842](bugs/1842-overwritten-record-holds-starts.md) | A record that was never committed stopped a ledger whose three voters were sound. |
| [1843](bugs/1843-shrinks-to-a-follower.md) | A ledger shrank to one replica that was to lose its vote. |

| Also tried | Result |
|---|---|
| The 17 deep searches of `roster.pml` | All are as expected. `MINORITY_OF_PRESENT` did not compile until it was given brackets. |
| A harsher storm: spares called on, one-way cuts, torn writes, handovers, directories 8 s apart, and a removed replica that is left running and listed again | 90 seeds passed, as did 90 of the first storm. |
| Twelve power cuts with torn writes in each run, of the log and checkpoints, of segments, and of a history that spills | 300 runs passed. |
| `lab/check/run.py --members`, seed 1 | It failed `busy_only_for_the_busy`, on a tree from before 24c26c46 changed that refusal. |
| Seed 2, with a horizon of 3 s | It failed two limits of time, which is [bug 1844](bugs/1844-slow-copy-under-a-short-horizon.md). One of its 92 lies was not caught, and we did not find out why. |
| Seed 3, and seed 4 with that horizon | Both passed. The four runs had 44 changes of voters and 24,362 paid orders, and broke no rule about money or answers' truth. |

One promise is weaker than at 701b10d5, where a restore took in every replica: old voters that cannot reach a restored ledger can still serve a caller that has no heads.

The fixes for 1840 and 1842 only keep a replica out, or repeat a record, and are not in the model.
We did not try a paused twin during a change on real processes, a restore while a record is pending, or the belt under power cuts. The gate had only its own tests.
