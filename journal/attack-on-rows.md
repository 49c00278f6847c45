# The attack on rows

**Problem.** A wallet's state had just moved to [fenced rows](rows.md), with [Open Payments](open-payments-on-rows.md), [orders and answers](saved-when-answered.md) and [webhooks](following-outcomes.md) on top. Only its authors had tested it.

**Result.** Somebody who wrote none of it read it, and tried each suspicion. The fence held: no deposed process wrote anything, and no key paid twice. Nine faults were found in what is built on it. Eight are fixed.

| Bug | What happened | Shown on | Now |
|---|---|---|---|
| [1260](bugs/1260-repeated-answer-erases-others.md) | A repeated decline erased another, whose offer was then paid | processes, atomic | fixed |
| [1261](bugs/1261-decline-after-unsaved-accept.md) | A decline got 200, and a dead process's accept was paid | processes, atomic | fixed |
| [1262](bugs/1262-twin-confirms-an-accept.md) | An accept and a decline of one offer both got 200 | processes, universal | fixed |
| [1263](bugs/1263-twin-shows-what-has-ended.md) | A twin said `pending` after `paid`, and listed a declined offer | processes | fixed |
| [1264](bugs/1264-restore-sends-ended-order.md) | A restore paid an order that had been refunded | processes, both modes | fixed |
| [1265](bugs/1265-twin-deposes-after-restore.md) | A twin slept through a restore, and deposed its successor | processes | fixed, but for one order of events |
| [1266](bugs/1266-planted-grant-outlives-theft.md) | A thief's hidden grant spent after the remedy | one process | fixed |
| [1267](bugs/1267-universal-decline-after-late-claim.md) | Bug 1261 in universal mode | one process, with a ledger that reorders | fixed |
| [1268](bugs/1268-rows-outlive-a-theft.md) | A thief's other rows are believed | one process | open |

"Processes" is a line of three ledgers of one replica each, four notaries and two connectors on loopback, driven over HTTP and with signals. Each case ran once before its fix and once after, and none under load.

## What held

| Tried, on processes | Outcome |
|---|---|
| A wallet sleeps, its successor turns a customer's automatic acceptance off, 20 payments come, and the first wakes. Both modes. | It exited with status 3, and all 20 still waited. |
| An accept waits at a sleeping wallet while its successor's decline runs its course. Both modes. | Refunded. |
| An escrow is held in the backup, declined in the lost time, and its receiver then accepts automatically. Both modes. | Refunded again. |
| 50 orders are kept in the backup and paid in the lost time. The wallet restarts, and the connector comes 4 s late. Both modes, after the fix of bug 1264. | All were paid, once. |
| A key change, a change with `--stolen`, and `keygen --replace`, each followed by a start on an empty disk | The customers' choices were there each time. |
| A new provider's token, and `relay admin reload` | The old one got 401 at once. The new one got 503 just then, since the wallet starts again. |

We read the limits of grants, the room in bills, the sealing of quotes and the webhooks' stretches, and found no way to exceed or lose any of them. That is reading, and not a test.
**We did not try** a full disk or a full quota on processes. The quota is a constant of 4 GiB, and both have only unit tests. Nor did we try a ledger of several replicas.

A quote for too small a `debitAmount` did not say the least that can be sent. It now does. An existing test of streams failed on busy cores, which was [bug 1269](bugs/1269-opening-offers-are-not-paid-for.md).

## Choices

**To save an accept before signing it** would close bugs 1261 and 1267 together, and keep a twin from signing at all. It would add a commit to every payment that is accepted by hand, and put the ledger between a timely accept and its deadline.
We made the rare call wait instead: the decline of an offer from before the start. It hangs while the notaries are down, though its answer is saved.

**A doubted order** could be sent again, dropped or ended. To send it can pay what its sender was told had failed. To drop it leaves an answered batch with no final answer. To end it fails an order that might have been paid, which any order risks.

**The era in a term** could have been a field of `Tenure`. The term's lowest byte needs no new message, and leaves 24 random bits of its step.

One existing test changed. In `TestASingleOrderThatWaitsLongIsCalledPending` the ledger now answers a check of the term, and the test asserts that the reads wait for it.
