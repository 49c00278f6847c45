# An attack on winding up, the lone replica's clock, and `may-stop`

**The problem.** [Winding up](winding-up.md), [the lone replica's clock](lone-clock.md) and [`may-stop`](may-stop.md) had been tested only by their author.

**The result.** Nine faults, each shown by a test on real cores with a simulated network. Five are fixed. No real processes were run, nothing was under load, and the Spin model was neither read nor run.

| Bug | What went wrong | State |
|---|---|---|
| [1320](bugs/1320-losing-branch-rewrites-a-vote.md) | **Two certificates:** a fast seal to abort, and a ruling to execute. | fixed |
| [1321](bugs/1321-sealed-ruling-and-a-lost-disk.md) | One lost disk left a payment half done, after its ruling had a seal. | fixed |
| [1322](bugs/1322-may-stop-ignores-a-wound-up-committee.md) | `may-stop` allowed the wipe that locks a wound-up committee's payments. | fixed |
| [1323](bugs/1323-pause-counted-twice.md) | A pause was counted twice, and excused a later leap. | fixed |
| [1324](bugs/1324-many-small-steps.md) | Small steps of a clock added up unseen, and cost a claim. | fixed |
| [1325](bugs/1325-distant-notaries-never-confirm.md) | Distant notaries never confirm a right clock. | open |
| [1326](bugs/1326-stall-unseats-a-lone-leader.md) | A short stall unseats a lone leader. | open |
| [1327](bugs/1327-wallets-use-a-wound-up-committee.md) | Wallets go on using a wound-up committee, as its author said. | open |
| [1328](bugs/1328-locked-payments-crowd-out-the-rest.md) | Locked payments crowd out those that could be decided. | open |

The first three lie in what the journal's account of the model leaves out: old observations, and what happens after a ruling.
That a ruling may count as a page rests on an argument and on the tests, and is not in the model. The first sound member to rule contradicts no certificate, and so each later one who hears it is no worse informed.

## What held, in a test

- Two members whose clocks are two hours ahead cannot get a ruling sealed before its deadline.
- When only one operator winds up, the others' `may-stop` does not count that member.
- A member with an old disk testifies to its word in the log, once it has caught up. The test fails if that write is taken out.

## What held, on reading only

- **The rule.** A sealed page is on f+1 sound disks, each of which is heard or counted as silent. A fast seal leaves f+1 yeses, with none to spare: f may be only in the log, and f more faulty. So any other way to lose a row gives two certificates, as 1320 did.
- **A winding up by some.** A ruling needs 2f+1 frozen at one instant. If f of them thaw, those that run are still no quorum.
- **The muster after a freeze.** It seals only pages on 2f+1 disks, which the rule has then seen on f+1.
- **More than f empty disks.** They either say so, or are silent, and the rule refuses or is right. Old disks say nothing of the kind.
- **A wiped notary's readiness.** Nothing was found beyond what its page admits.

The guide's way out for a silent member is to start it with an empty disk. That spends one of the f faults, so with a liar as well it can give the wrong verdict.
A replica's very first start believes any clock, and a restart believes one that is within the slack of its log.

## The replaced tests

| Change | Finding |
|---|---|
| Two cases of `TestAWipedNotaryWaitsForItsDirectoryToBeConfirmed` now want it unready | Stricter. |
| `TestAWipedNotaryWithAnOldFileIsReadyOnlyWithItsSeat` has new wording, and asks `may-stop` | As strict. |
| The tests of the callers' rule run with no notaries | No assertion changed. With the notaries put back, six fail. Three pin the callers' rule or its wording, and three need it to get a wrong time into the log. So **setting the time back, and a restore after a wrong clock, were left tested only with no notaries** among these. |
| Bug 432's test runs with notaries, and has lost its mark | The wait remains with none. Bug 1200's page says so, but no test shows it. |
| `lab/upgrade` shifts the clock of a replica that is started with a flag | No assertion changed. |
| The case of a wallet of an earlier release is dropped | It went with the links that let such a wallet call. |

## Wrong guesses

The first test of 1320 passed on the faulty code, because the ledger's question reached the members before their freeze was durable, and one answered with the fast seal. It now also checks who signed the ruling.
The first fix of 1323 aged only what was believed at the last tick, and so asked notaries after a pause that followed a start. An existing test caught that.
