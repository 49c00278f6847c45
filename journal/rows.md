# A wallet's state as rows on its ledger

**The problem.** A wallet had nowhere sound to keep a fact that was not a payment. Its own disk could be lost or old, and nothing told it so.
So it kept facts in the notes of voided slots, which can be written once, and mended those from local files when the ledger was restored. A choice about
automatic acceptance alone took numbered slots, an anchor account and four files. Each open bug here (551, 554, 646, 647) had the same page:
two runs that leave the same disk and the same ledger, and need different answers. A second process of the wallet, paused and taken for dead, could confirm things beside its successor.

**The decision.** The ledger keeps sealed rows for its wallet, and lets one process at a time write them. The wallet confirms nothing that the ledger has not
committed under its present term, and reads nothing from its own disk that could change an answer. In a new era it does not guess what was lost: it suspends what the rows allow.
[The manual](../docs/wallet.md#its-state) has the design. It costs a payment nothing that we could measure.

| `corridor`, 1,000 payments a second for 12 s, every one accepted by hand | Ledgers, CPU ms a payment | Wallets, CPU ms a payment | p50, ms |
|---|---|---|---|
| Before the term and the fence | 1.08, 0.94, 1.03 | 0.47, 0.43, 0.46 | 105, 248, 114 |
| With them | 1.02, 0.96, 1.09 | 0.44, 0.44, 0.47 | 139, 162, 116 |
| Before choices and answers moved to rows | 1.14, 1.13, 1.15 | 0.41, 0.40, 0.41 | 172, 137, 147 |
| With them | 1.11, 1.13, 1.13 | 0.39, 0.40, 0.39 | 139, 175, 121 |

Each pair is two adjacent commits, run in turn three times on four cores of a machine that was busy with other work. Other changes lie between the two pairs.
The latencies are too noisy to show less than about 50 ms. By count, a fenced command has 7 to 10 more bytes in the log, and an answer by hand takes 33 bytes of a row that its round shares.
An automatic acceptance writes nothing. The call that accepts or declines returns one commit later than it did, and the signature leaves as soon as before.

## The choices, and what lost

**A term has a random step.** The plan was "one more than the last", with a random life beside it to tell rivals apart. But a restore takes the count back, so a paused process
could wake to find its old number given to another. `Lead` names the term that it replaces, and adds a random step of up to 2^32. One number then does all three jobs.

**One `Write` at a time, and no sequence is used twice.** We first took "sequence is one more than the last". But a write that is refused for space uses up no number, and a late copy of it would make the
next write pass for a repeat. So a `Write` names the one before it, and the wallet reads all its rows again if the ledger's sequence is ever not the one that it expects.
Pipelining would save up to one commit of waiting at a distance. We left it out: the ledger's fair queue and `busy` can both reorder.

**No batch rides with a `Prepare`.** The design had a grant's spending commit together with its payment. Two payments under one grant would each carry the grant's new total, and their `Prepare`s
commit in either order, or after a proposal that takes half a second, or never. Open Payments instead commits a row that holds the order, and then pays by its key. That takes the one commit that its inscription took.

**The wallet deletes expired rows, and not the ledger.** The ledger would have needed an index by time, and the cache a rule for rows that it has and the ledger has not. The only writer can do it with an ordinary `Write`,
by the time in the ledger's last answer. It also waits for its own clock, so one wrong clock loses nothing.

**The leader applies the quota,** as it does all that depends on a disk, so replicas need not agree on it. The wallet checks first, from the room in the last answer, because a refused `Write` takes its whole group with it, and
every later turn that may have read it. So a flood that meets the quota cannot fail a revocation beside it, except in the one round in which the ledger's disk becomes short.

**Which key seals them.**

| Key | Outlives a change of key | a lost key file | a change of token | Needs at the upgrade |
|---|---|---|---|---|
| From the provider's token, as Open Payments had it | yes | if the token is kept | no | nothing |
| The node's first key | until that is removed | no | yes | nothing |
| From the firm's identity | yes | yes | yes | the offline identity |
| **A secret in a keyring row, sealed under X25519 of each node key and the identity** | yes | yes | yes | nothing |

The node can work that last key out from the identity's public half, and `relay keygen --replace` from the lost key's public half. Names are keyed hashes, so the ledger learns no order and no account. The price is that a scan needs the whole cache.
The secret never changes, so a thief of a key who can also read the ledger's disk goes on reading rows.

**The default exists only while it is on.** Bug 551 was a wallet that could not write "off" on a full ledger. Turning the default off is now a deletion, which is always taken, and no offer is shown until it has committed.
If "on" cannot be written, the wallet asks, which is the safe side.

**An inherited offer goes by its record.** We first judged it by the present choice, with a cursor for when that began. While writing the property test we found the gap: an offer is accepted automatically, the claim is lost,
the customer turns acceptance off, and the wallet restarts. It would have shown the offer and taken a decline, with the signature already out. The record now fixes the decision when the escrow comes.

**A new era suspends the default too.** To suspend only the choices that the ledger has would miss a customer whose first choice, to be asked, was lost. This gives up something that the last release did:
a wallet with its own disk put lost choices back. That was the source of bug 554, and it cannot be made safe. When the provider confirms, a lost choice to be asked stays lost, and the list of suspended things says so.

**An answer is saved at once.** The other way was to wait some 50 ms for the offer to end, and write only for those that had not. That saves a small write a round, which the table could not see, and makes every call wait for the payment.
A `Bar` would have done for a decline, but not for an accept.

**A deposed process exits.** We meant it to stay up and answer 503. But the two have one link key, so it would go on taking links from its successor. With status 3, systemd leaves it stopped.
The fence also replaced the sender's search for a twin's notes, and the rule that a process's first payment locks hop by hop.

**The cache is in memory.** A cache on disk needs a way to list what has changed since it was written, and a rule for each way that a disk can fail. One in memory needs neither, and cannot be old.
The price is a start that grows with the rows. These are choices, the smallest rows, with a ledger of one replica on the same four cores:

| Rows | Copying them from an old folder | A restart | The wallet's memory | The replica's |
|---|---|---|---|---|
| 0 | | 0.05 to 0.07 s | 47 MB | 47 MB |
| 100,000 | 1.8 s | 0.6 to 0.9 s | 70 MB | 72 MB |
| 1,000,000 | 23 to 25 s | 5.7 to 6.0 s; 4.3 to 5.2 s once they were sorted before being added, and hashed once less | 275 MB | 112 MB |

A choice took 3.8 ms over HTTP, and a read of an account 1.5 to 1.8 ms, at each size. That limit is [bug 1080](bugs/1080-rows-are-all-in-memory.md), which has the design for a cache on disk.

## Wrong guesses

- The first `Lead` gave each ledger a commit to time, and made it count as busy. Five stories of the simulator then chose other routes. An entry with nothing but rows is no longer timed.
- We sent an outdated keyring with every `Write`. After a change of key it grows, so a full ledger would have refused the deletion that turns the default off.
- Each caller that waited for the ledger left a closure, even if it had hung up. They now share one outcome.
- The property test held back hand-backs while it made a payment to a customer who had just chosen to be asked. The sender's first attempt was prompt, so the test hung. Whether that attempt is made depends on
  how soon the sender hears of the choice, so the test now leaves such attempts out of the histories that it compares.

## What is checked

| Test | What it shows |
|---|---|
| `TestNoAnswerChangesIfTheDiskIsLostOrOldAfterEachCall`, and on more seeds | Two networks get the same random calls. One has its wallet killed after every call, and given an empty or an old disk. The ledger sometimes reads no claim or hand-back. Every answer is the same. It uses universal payments within one ledger. |
| `TestAnAnswerThatGot200StandsAfterACrash`, `TestAPausedTwinThatWakesConfirmsNothing`, `TestNoWithdrawnChoiceComesBackToLifeInANewEra` | What their names say, with real links. |
| `TestRowsOutliveCheckpointsSnapshotsAndPowerCuts`, `TestAPastTermFillsNoSlotAndStillSettles` | The ledger's side, with old and empty disks. |
| `TestEveryChoiceOutlivesAnUpgradeThatIsKilledAgainAndAgain`, `TestTheUnrecordedHistoryIsFixedOnceAtTheUpgrade` | The upgrade. `lab/upgrade` does it on real folders of both releases. |

We planted six faults to see whether these bite. Three got through: a spare bank that is not cleared, unsaved rows that outlive a snapshot, and an inherited offer that is judged by the present choice.
`TestASnapshotReplacesEveryRow` and `TestAnOfferThatWasAcceptedUnaskedStaysSoThoughItsCustomerChoosesAgain` now catch those.
On real processes, a twin exited with status 3 within 0.1 s of waking, and `amnesia` on `corridor` passed with no breach, at 1,000,000 payments an hour for 90 s.

These went with their mechanisms. The tests of notes of choices (`TestANoteOverrulesOnlyTheChoicesThatCameBeforeIt` and five more, and three in `api`) became the test of a new era and that of the upgrade.
The tests of marks and rollbacks became `TestOnlyWhatWasListedBeforeRecordsStandsDespiteATheft` and the rows of `TestTheUnrecordedHistoryIsFixedOnceAtTheUpgrade`. The two tests of the anchor have no successor.
`TestAVoidWaitsToLearnWhetherAnotherProcessHasLived` became the tests of the fence and `TestAnOrderFromBeforeTheTermIsNotRefused`.

## What is left

- A twin that is given an accept signs it before it learns that it is deposed. [The attack on rows](attack-on-rows.md) has what came of that, and of the other weak points that were listed here.
- The upgrade reads the ledger's whole history once, a page at a time, before the wallet serves. We did not measure that on a long history.
- The record of an incoming payment is still a voided slot.
