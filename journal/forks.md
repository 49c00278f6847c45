# One verdict, even if the log forks

**Problem.** One lying notary and one power cut made the committee's log decide a height twice, and a payment got both
certificates. The engine's journal was at fault and has been repaired, but the members would have signed whatever any
such bug showed them. They endorsed a page before it was on their disks, replaced pages when the log replayed differently,
and took the log's word that they had caught up.

**Decision.** Each member keeps to one branch of the log, and everything that it signs names that branch. A member that
starts has a quorum seal a page of its new life before it trusts its branch. [docs/notary.md](../docs/notary.md#if-the-log-forks)
has the rules. Each part is needed:

| Part taken out | `lab/models/fork.pml` | On the real code |
|---|---|---|
| Sync a page before endorsing it | fails | both certificates |
| Never replace a page, by a block | fails | both certificates, in the seeded test and the simulator |
| … or by a snapshot (two checks) | not modelled | both certificates, for each check |
| The root names the history | fails | signatures from two branches make a seal |
| An entry names the history | fails | an entry counts on another branch |
| A batch names its epoch's history | fails | a batch of another branch is signed |
| Endorse no older page until caught up | fails | both certificates |
| Catch up only on a seal | fails | a member catches up with a branch that nobody else has |
| Sign no batch on an unsealed page alone | fails | both certificates |

## The options

Only the last was built. The others fell to the counter-examples here, on paper.

**A row for each payment, saying what the member has endorsed.** This is the obvious rule, and it is enough while no disk is lost.
But a member that has lost its disk cannot learn of a signature that is still in flight, or that only a liar holds. Three members of
four can each endorse execute, lose their disks in turn, recover from peers that know nothing, and endorse abort. The
pages already are such rows, so it would also have written every verdict twice.

**A round of locks before the endorsements,** as in PBFT. It costs every ordinary verdict a round trip, and the locks have the same
trouble with lost disks unless they too name the members' lives.

**Keep the f+1 signed observations with each page.** An observation is signed as part of an entry of up to 1,024, so the
archive would hold most of the log for good. It would stop nothing: f+1 observations can exist for both verdicts. A member checks
them when it counts the block, and keeps the page. For a snapshot it relies on f+1 members' word instead, which shows as much.

**Name the history, and keep to it.** The history covers every member's life, so a signature from a forgotten life can join only those of
members that had the same history on their disks. A member that starts finds a quorum that has a history with its new nonce. Those
members will never sign on a branch without it, so the forgotten signature is either on the same branch or dead.

The history is a leaf of the Merkle tree and not a field of the seal, so that certificates, receipts and their verifiers are unchanged.
Pages and checkpoints on disk did change, and an older store cannot be read.

## Wrong guesses

- **That flushes in the log are the peers' word.** They are signed, but a fork can show them to one member alone, which then
  counts as recovered while what it learned is on no other disk. Hence the seal on the page after them.
- **That a member may sign a batch because its log has decided the same.** If its branch loses, its own opposite observation and
  a liar's decide the other way on the branch that wins. A page now stands in for an observation only once it has a seal.
- **That a life's number names a life.** On two branches the same number is two different starts.

## What it costs

An endorsement waits for one more sync, and a start for one sync and a round trip. The unanimous path gains one leaf for each batch.
`BenchmarkCommittee`, seven members, two runs of each by turns on a busy machine, in ms of CPU for each payment:

| | Before | After |
|---|---|---|
| 5,556 a second, unanimous | 0.46, 0.54 | 0.58, 0.55 |
| 556 a second, two members dead, by the log | 1.72, 1.98 | 2.08, 2.22 |

The first row is within the difference between two runs of one binary. The second suggests 10 to 20% more on the ordinary path.

## What was run

- The original attack, on the unrepaired journal with these rules alone, gave a first certificate and no second in 5 runs of 5.
  The sync before an endorsement also saves the block, so there the log no longer forks at all.
- `TestEnginesThatForgetTheirLogGiveNoSecondVerdict` does fork the real engine, by erasing its tables. The members halt.
- `TestNoForkGivesTwoVerdicts`, 400 schedules of real cores: 7,456 forks, 8,930 power cuts and 1,333 lost disks. Members
  signed for both verdicts of 248 payments, 1,227 payments had a certificate, and none had two. It counts every signature that was sent.
- `TestDisksLostInTurn`: 7,933 disks and 25,790 verdicts, none contradicted.
- `relay sim --fork`, 2,000 seeds: 2,340 forks, an alarm in 1,187 runs, and no breach. In 2,000 ordinary seeds there was no alarm.

## What is left

A member on a losing branch does not move by itself. It could, but that is safe only if it counts as one of the f faulty
members meanwhile, and no member can know that another is not doing the same. So that is the operators' decision.
If every member's engine loses blocks that the members had filed, all halt. They [still certify what they had filed](bugs/410-all-members-halted.md), but no tool makes them decide again.

## Finding lost seats, and never beginning a log again

Every start is suspect. A notary first asks every other in the directory for its charters, and takes each seat that it had forgotten.
Its own signature on the founding record is the proof, so this works even if a member has since left. It also learns of a seat when the others' logs call.
It is not ready until all have answered, or after 2 s all but one: a committee has at least three other members, and one may have left. If its disk remembers a seat, all but two will do. Its status names those that are silent.
Nor is it ready until it has caught up on every seat, even of a retired committee. The exception is one that can have no quorum,
because more than f of its members have been expelled or say that they have no such seat. While its charter lasts, a member that says so counts only if its key is revoked, and an expulsion counts only for a notary that has kept its store.
A member that the directory merely lacks never counts. A notary with no seat also waits 2 s if another's directory differs from its own, since it may not know all whom it should ask.

A notary whose data folder is lost has only its operator's `directory.json`, which may be older than its committees. So it is also unready until the same notaries have **confirmed** its directory, by listing no firm that it lacks, other than expelled ones.
At least two must, or its operator must give `--directory-is-current`. Until then it calls members of every kind, who may bring news. `data/directory-unconfirmed` keeps it waiting across restarts. A folder that `relay init` or `relay keygen` has made is not lost, and needs none of this.
A notary can still be misled, by an old disk or by peers that know no more. So `relay admin may-stop` has the *next* one to go ask the members of its own committees whether they have caught up.

A signed charter proves that the committee has a log, and no money is locked without one. A member sends the charter ahead of the founding record to whoever lacks the seat. It also keeps one
in `data/seat-ID`, outside its store, and takes the seat from there if the store is gone. A member that takes a seat on a chartered committee is **unfilled** until it has caught up, and its store remembers that.
Its log tells the others so, until it has been level with f+1 that are not. At most f members missed any one block, so one of those f+1 has the last.

A new committee has no charter, so nobody is unfilled. Nor is a member that comes late with the store that it had at the founding. Before it signs a founding it waits up to 1.5 s for all the other members to have
told it their seats, since it started. If they have, and the committee was not among them, its store gets a note that it is older than the log. A signature alone would not do, since a wallet can ask a wiped member for another.
Two cases remain outside the assumptions. A store from a backup does not know that it is old. And if every member loses its whole data folder, or the only one that has not is a liar, nobody knows that there was a log.
The models do not cover this rule.
