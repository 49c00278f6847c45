# Registrars: notaries that remember a ledger for it

Only a ledger's own replicas knew how far it had gone and who voted. So it could not tell old disks from a power cut ([2412](bugs/2412-a-ledger-that-went-back-serves-on.md)), check an operator's word ([6052](bugs/6052-a-wrong-vouch-loses-transfers.md)), or let a demoted replica stand in ([2422](bugs/2422-a-sound-majority-waits.md)).
Now up to seven notaries keep its head and the recalls of its demotions. **Starts and recalls wait for a quorum of them, and commits never do.** [docs/ledger.md](../docs/ledger.md#registrars) has the rules.

| | Before | Heads lodged once a second (kept) | Each head synced first |
|---|---|---|---|
| A transfer, with notaries 1 ms away | | 3.8 ms | 5.9 ms |
| The same, 31 ms away | | 3.8 ms | 65.8 ms |
| A notary's allocations for an atomic payment | 11.0 | 11.9 | 13.5 |
| And for a universal one | 0 | 0.5 | 5.7 |
| Two universal payments while every notary is killed | | Both paid | Neither ends, and a connector loses one |

The times are virtual, with registrars whose syncs take no time. The counts are `lab/cost`'s, at 333 payments a second; the kept design's are by the second, and not by the payment.

## What no rule can do

The last column is [this patch](registrars-sync-each-head.patch), and the last row is `TestUniversalPaymentsGoOnWhileEveryNotaryIsDown`. The brief has ledgers be independent and universal mode need no notaries, so a ledger must commit while they are unreachable.
They then know nothing of that commit, and three bugs stay open for that one reason: [7920](bugs/7920-a-loss-that-no-registrar-heard-of.md), [7921](bugs/7921-a-majority-that-restarts-waits-for-the-third.md) and [6053](bugs/6053-a-wrong-word-makes-two-ledgers.md).

## Recalls

A demotion's record has a *proviso*: a random ticket, the registrars' names and their quorum. It is in the log so that the voter that recalls and the replica that restarts ask the same notaries, whatever the directory says by then.
A registrar only ever says yes, so a liar can do no more than a silent one, and nothing needs a signature. `lab/models/roster.pml` checks the rule as `RECALL`, for three replicas. Five are covered only by tests: `TestNothingConfirmedIsLostAsDemotionsAreRecalled` passed 400 seeds of both sizes, in which 1,778 steps had a recall. Each of these variants loses a commit:

| Variant | What it breaks |
|---|---|
| `ASK_NO_REGISTRAR` | A start skips a demoted replica without asking. |
| `RECALL_TWICE` | Each of two voters has the same demotion recalled. |
| `SPARE_ANY` | A demoted replica rejoins without the silent voter, though nobody has had a recall. |
| `RECALL_BY_TWIN` | A clone's old process has a recall after its successor has asked. So the question leaves an incarnation behind. |

## Wrong guesses

- Our first model let a demoted replica go by any answer that spoke of a recall, and lost a commit. It holds now that the recall must be of the survey's own ticket.
- A leader whose other voter had died proposed the promotion as soon as the demoted replica answered. That could not commit, and kept the replica waiting for the dead voter in spite of the recall.
- We first drew a new ticket whenever the old one's registrars were silent, if their links were still up. Frozen notaries then kept every restart waiting. A leader now drops the proviso, and adds one only after a quorum have answered for it.

## Tests that were changed

Every cluster in `internal/ledger` now has registrars. Tests of what callers alone can prove, or of a ledger that serves on from old disks, first wipe them: those that use `killMembers`, three in `backups_test.go`, two in `witnesses_test.go`, and one in the simulator's `gone_back_test.go`.
`withADemotedSurvivor` lets a new ledger switch to the latest format before its fault, and the test of the alarm takes the registrars down. No assertion has changed.
