# Closings, and retiring

**The problem.** A notary kept every verdict in Pebble for good, a member with an empty disk had to fetch them all before it could vote, and a seat was never freed (bug 514).

**The decision.** A committee [closes](../docs/notary.md#closings) each minute's deadlines about a minute later, and not at the horizon. A closing is one file, the same on every member but for its votes. The store keeps minutes, and the horizon only says when a file changes folders.

| `corridor` at 3.6 million an hour, one notary, default settings | 60 s | 120 | 180 | 240 | 300 |
|---|---|---|---|---|---|
| Pebble's tables, MB | 4.5 | 13.8 | 18.4 | 22.3 | 25.2 |
| Closings, MB | 0 | 1.0 | 7.2 | 13.0 | 18.5 |

A closing takes 99 to 107 bytes a payment, whatever the size of the batches. That is about 420 bytes over a committee of four, and 730 over Meridian's seven. Until it is closed, a payment takes 1,130 bytes of those seven's tables.
Five minutes only begin to show the tables levelling off, and the tests show that the rows go. That run and a repeat had no breach, but missed their marks on a badly overloaded machine, so we have no long run on a quiet one.
Drawing a closing costs 3.7 µs a payment, and a minute of this load raised a notary's memory by 80 MB for a moment.

## When to close

| Option | Why, or why not |
|---|---|
| At the horizon | A day of pages is hundreds of gigabytes at the top rate, and an empty member would need them all before it could vote. |
| **After a minute** | Chosen. Catching up takes minutes of pages, and older closings are copied beside the member's work. The rule also runs in every network from its second minute, and not first on its second day. |

## The file

| Option | Why, or why not |
|---|---|
| Pages in `internal/segment` | A page proves nothing without a quorum's endorsements, and nothing about a payment that is not on it. Segments also form one chain that only grows, and a member must be able to take any file from any other. |
| Members sign each old verdict on request, as in a winding up | It needs no new certificate, but needs a quorum with their keys for ever. |
| Gaps in order of ID, with the span in each | This was the plan. In order of deadline and ID a gap needs no span, and a batch's payments stay together, so that their paths compress. |
| **Gaps and verdicts by turns** | Chosen. An execute from a closing is then an ordinary certificate, so receipts and their verifiers do not change. |

The gap travels as three words at the start of the certificate's path. A field of its own would have changed the ledger's log, its segments, its events, the history and the migration.

## The rule

The plan had a member sync its `Close`, and observe no yes after it. It is enough that it casts no vote: a later yes can only be counted before the closing, which then includes it. A restart voids a `Close` that the log lacks, so nothing is synced.
`closing.pml` holds with that change. Our first version of it let only a member's own `Close` bind its votes, and the model found two verdicts in 13 steps: a member that had said no forgets it, and completes a fast seal. So a closed deadline binds everyone.
No search joins closings with a log that forks. `relay-lab sim --closings` does, by chance: 1,600 seeds passed, and a planted closing that leaves payments out fails at seed 3.

**Clocks.** A `Close` is for good, so one clock that was a year ahead must not give one. Hence the step before it, which binds nobody. If 2f+1 clocks are ahead together, the committee does close the present. It then says that it has ended, and wallets found another.
The same lesson came again with retiring. Members first closed everything as soon as f+1 would. Two that drained, and then stayed, could never have voted again. It now takes a quorum, and binds the rest.

**The floor** below which pages go is reported by the members, and not kept by the count. Checkpoints of the last release do not know their pages' deadlines, and members have them at different heights.

## Backups

A backup has the closings and the seats, and no store. The store is now minutes of data that the others have, and it is the one thing whose old copy does harm. A committee of one that loses its store loses its last minutes for good, and its restored notary refuses to found it again if it has any closing of it.

## Spreading the load

Each committee sends every ledger its own votes, so a second one costs CPU until the first is full. Two that share members share no work, and Meridian's ten notaries cannot make two committees of seven.
So wallets spread only on the notaries' word, only over committees with no member in common, and by receiving ledger, which keeps batches whole. **Only unit tests and [one trial](#an-independent-trial) with a lower threshold have run this,** since one machine cannot load a committee of `regional`. The threshold of 6,000 a second comes from about 55 µs a payment at each member.

## A notary that is dead or frozen

Wallets already replaced a committee with a dead member, so we only measured it. Each row is one run of `meridian` on 32 cores at ac5f9f21, and one at 3d4b32a9 passed too. The top rate was not searched for: 48 million an hour is the last that was confirmed.

| | Result |
|---|---|
| 48 million an hour for 24 s | Passed, with a p99 of 517 ms. |
| 41 million, which is 0.85 of that, for 12 s, with the busiest notary killed at 2 s | Passed, with a p99 of 329 ms. Wallets founded one more committee. |
| `freeze` for a top rate of 48 million | All of the 44,453 payments of the notary's frozen 5 s were paid within 1.5 s. |

## Cheaper logging

Carriers now log once a second, members check each other's votes at most 40 times a second, and a round's roots are sorted. We did not time the three apart. These are `meridian` for 10 s on 32 cores, three runs each by turns.

| | Before (3d4b32a9) | After (6115dfaa) |
|---|---|---|
| Notaries' CPU for a payment at 2 million an hour, ms | 4.36, 3.90, 4.12 | 4.31, 3.59, 3.64 |
| The same at 20 million | 0.634, 0.615, 0.618 | 0.615, 0.613, 0.595 |
| p99 at 2 million, ms | 81, 92, 95 | 167, 74, 79 |
| Ledgers' bytes a payment at 20 million, without logs | 12,510, 12,623, 12,554 | 12,431, 12,463, 12,393 |

**We guessed wrongly that sorted roots would make members sign the same tree,** so that a ledger would store one in place of seven. It saved 1%. Most likely their rounds seldom hold just the same batches.
A tree for each ledger was not built. By our sum it saves a small ledger a third of its paths and a hub nothing. It costs a member a tree for each ledger in each round, and its paths are longer than today's verifiers of receipts allow.

## What is left

- Pages go only from the front, so a payment with an hour's deadline keeps an hour of them. A page that is damaged on every member stops closings.
- A wallet that gives hours of made-up payments one deadline makes one large closing, which is slow to draw. [Bug 2425](bugs/2425-a-closing-has-no-bound.md) says how its memory is bounded.
- A damaged closing is not fetched again by itself. A retired committee leaves a kilobyte on each member and each ledger, and a wound-up one keeps its rows and its log.
- If a committee loses its quorum while a closing has no seal, the payments that the closing aborted wait for a winding up.

## Tests that were replaced

`TestWalletsAreNotShownAWoundUpCommittee` became `TestWalletsAreToldThatACommitteeIsWoundUp` and `TestAWalletLeavesACommitteeThatMoreThanFMembersSayHasEnded`.
Two tests of hostile foundings now wait 23 hours and not 24, since idle seats are then freed, and they would pass whatever the rule.

## An independent trial

A tester who wrote none of this got two verdicts for one payment, where closings meet a forked log ([bug 1820](bugs/1820-close-taken-to-another-branch.md)). No model joins those two even now.
It also found bugs [1821](bugs/1821-signed-crashes-an-origin.md), [1822](bugs/1822-verify-meets-a-renamed-file.md) and [1823](bugs/1823-no-successor-after-256-retirements.md). All four are fixed.

**The tests of closings did not hold the rule.** `TestNoDeadlineIsClosedWhileTheLogLacksAYes` passed with its rule taken out, since members close only where there is a verdict, and it had none. All of them passed with votes allowed after a `Close`. Each of those changes now fails a test.

| On real processes, one run each | Result |
|---|---|
| The outside check, seed 1820, with 150 s of faults and a horizon of 4 s | It first stopped at bug 1822, unjudged. With the fix it passed: 7,072 paid, and 684 closings. |
| A ledger restored after 40 s, with that horizon | Passed. Three of its escrows were refunded by gaps. |
| The last release holds 12 escrows, and decides 8 while the sender's ledger is dead. Upgraded notaries close those pages, all lose their folders, and one is restored from its backup. | It alone settled all 12 rightly. Receipts from before and after verify. |
| `corridor` at 3.6 million an hour for 330 s, with nine notaries that are built to be loaded at 300 answers a second. One after another has an empty disk, an old disk, a clock an hour ahead, lies, or loses power. | No breach. Wallets founded a second committee after 20 s and used both, and replaced the one with the dead member. **It missed its marks:** 83.5% were paid, and the rest refused. |

That last run shared a machine whose load was near 200. Its nodes had 0.9 to 1.3 cores in the slow spells and about 1.7 otherwise, and two of the three spells began before any fault. That suggests the machine, and does not prove it. The real threshold of 6,000 is still untried, as are forks and windings up on real processes.

**A notary's hot disk and memory stay flat.** `corridor` ran at that rate for 450 s, with no faults and a horizon of 20 s. From 150 s on, the two notaries that we read had stores of 43 to 49 MB, 1.6 MB of closings at hand, and 110 to 140 MB of memory. An archive grew by 104 bytes a payment.
In the first 81 s, while tests were compiled on the same cores, 2,949 of its 450,000 payments went unpaid, which is more than its mark allows.
