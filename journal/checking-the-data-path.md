# Checking the promises after the data path was rewritten

Nearly every role's path for a payment was rewritten after f9aad36b. Someone who wrote none of it recorded what clients sent and got back while nodes failed, and checked that against [the promises](../lab/check/PROMISES.md), of which P88 to P96 are new.
**No run lost money or gave a wrong answer.** Five runs of this code were late or refused orders, and two bugs are filed for that. Three others failed by faults of the check itself. [The changed tests](replaced-tests.md#the-tests-that-changed-with-the-data-path) were reviewed too.

Every run had four cores of a busy machine. Those marked * shared them with another run. Rates are a second for the scripts, and an hour for `bench`, whose runs took 40 s on `corridor` unless the row says otherwise.

| Commit | Run | Seed | Rate | Result |
|---|---|---|---|---|
| 03b4e68a | `setbacks.py restore:C:2 restore:A+C:2` | 7 | 30 | **Failed** by the check's own [bug 1461](bugs/1461-a-break-is-counted-twice.md). The same record passes the mended check. |
| 03b4e68a | `run.py`, 60 s | 1501 | 200 | Passed. |
| 03b4e68a | `amnesia` | 1502 | 3 million | Passed. |
| 03b4e68a | `setbacks.py wiped reverted twin silent blank` | 1503 | 60 | Passed. |
| 27e0a0c1 | `amnesia` | 1505 | 10 million | No breach, but **missed two marks** after the power cut: [bug 1501](bugs/1501-busy-after-an-outage.md). |
| 27e0a0c1 | `treachery` | 1506 | 6 million | Passed. |
| 27e0a0c1 | `brink` | 1507 | 5 million | **127 of `timely_unpaid`:** [bug 1500](bugs/1500-restarted-wallet-misses-timely-accepts.md). 701b10d5 had 390 on that workload. |
| 6b2dbc03 | `run.py --distance 30 --cheat` * | 1508 | 150 | **Crashed:** its dishonest connector had not been ported to the route's stub. |
| 6b2dbc03 | `known.py --blackout`, 60 s * | 1509 | 60 | Passed. |
| 27e0a0c1 | `setbacks.py restore:B+D:2:live` * | 1510 | 50 | **Crashed** by a mistake in that new kind of fault. |
| 6b2dbc03 | `blackout`, 470 processes, 50 s | 1504 | 500,000 | **2,100 of `held_too_long`,** and no other breach. See below. |
| before 98c73b9c | `setbacks.py restore:B+D:2:live` * | 1510 | 50 | Passed. |
| before 98c73b9c | `run.py --distance 30 --cheat`, 60 s * | 1508 | 150 | Passed, but the machine was too slow for most checks of time. |
| before 98c73b9c | `setbacks.py --tickets wiped reverted twin` * | 1511 | 50 | Passed. |
| before 98c73b9c | `run.py --tickets --distance 30`, 60 s | 1512 | 200 | Passed. |
| 87c28be4 | `brink` | 1507 | 2 million | Passed. |
| 87c28be4 | `run.py`, 60 s | 1520 | 200 | Passed. |
| 87c28be4 | `amnesia` * | 1521 | 6 million | No breach, but **missed five marks:** bug 1501. |
| 87c28be4 | `setbacks.py --tickets restore:B+C:2:twice` * | 1522 | 50 | Passed. |
| 87c28be4 | `treachery --by-id` | 1523 | 8 million | Passed. |
| 87c28be4, 15034ade | The simulator: 400 restores, and 200 each of plain, keys, forks and locks | from 150001, 151001 and 152001 | | Passed. So did restores 1 to 160, with the stricter audit. |
| fed87aca | `amnesia`, again, to see whether the shared cores explained its misses | 1521 | 6 million | Passed. The bug stays open. |
| fed87aca | `run.py --tickets`, 45 s | 1530 | 150 | Passed. |
| 17ea0a21 | `setbacks.py restore:A+C:2:live` | 1531 | 40 | Passed. |
| 6531e8c5 | `setbacks.py --tickets restore:B+C:2 restore:A:2:live` | 1540 | 50 | Passed. |
| 6531e8c5 | `run.py --tickets`, 60 s | 1541 | 200 | Passed. |
| 6531e8c5 | `setbacks.py restore:C+D:20:rekey` | 1542 | 50 | Passed. |
| 6531e8c5 | `amnesia` | 1543 | 6 million | No breach, but **missed five marks:** bug 1501. |
| 6531e8c5 | `treachery` | 1544 | 6 million | Passed. |
| 6531e8c5 | The simulator: 400 restores | from 153001 | | Passed. |

Two commands were refused and ran nothing: `blackout` cannot be put on `corridor`, and 701b10d5 has no `--on`.

**`blackout` was too large for four cores.** Starting its 470 processes took about 46 s each time. The five breaches that the report quotes were 2 to 7 s late. In the end nothing was held or split, and every replica agreed.
We take that for the machine's lateness, but did not show it on more cores.

**The refunds that an earlier run of seed 7 had found up to 10 s late** did not recur. That run had shared its cores with the tests. We did not have its record, so they are not explained.

## What this does not show

- Nothing ran above 10 million payments an hour, so no fault met the rates at which the new design is meant to run.
- The runs of 6531e8c5 have the fixes of bugs 1340, 1580, 1581, 1602 and 1603, but no fault was aimed at their cases.
- We did not check that any run closed a segment, or merged an index.
- A bank's core, the back office, payrolls and the lone replica with no notary have no check from outside. `peak.py` and `ordeal.py` were not run.
- CI runs neither `--cheat` nor `--tickets` nor a `live` restore, so they can break unseen, as the first did.
