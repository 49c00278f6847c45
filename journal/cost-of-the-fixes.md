# What the fixes cost

**Problem.** [Over a hundred bugs](bugs/README.md) were fixed with no regard to speed. We had to know what that cost.

**Result.** On one machine nothing changed that we could measure. Across continents a payment is a fifth slower, and `world` now misses its mark for speed.
A universal payment of six hops can lock its money for 41 s, where it was under 30. We did no work to win any of this back.

| Median, and range, of three runs | ccfae1d | e4e4e4f |
|---|---|---|
| `meridian`: CPU for each payment, ms | 19.3 (19.2–20.7) | 19.9 (19.1–20.3) |
| `meridian`: p50, ms | 23.6 (22.6–25.5) | 24.3 (23.9–24.8) |
| `meridian`: p99, ms | 48 (42–59) | 51 (50–52) |
| `world`: p50, ms | 557 (537–557) | **668** (658–669) |
| `world`: p99, ms | 1,180 (1,176–1,181) | **1,480** (1,464–1,486) |
| `world`: its marks | met | **missed** |

The two commits ran by turns on a quiet machine of 32 cores, at 2 million payments an hour: `meridian` for 20 s on seed 9601, and `world` for 15 s on seed 9602. No run had a breach, and each pair paid the same payments.
We did not trace `world`'s delay. The likely part is [bug 74](bugs/074-offer-before-consents-are-stored.md)'s fix, which shows an offer one commit later. The highest rate was not measured again.

With two of seven notaries lying, `world-seven` at 150,000 an hour had a p99 of 2,627 ms against 1,696, in one run each on eight cores, and missed its mark.
That was not traced either. The guess is that a liar now gets its turns back sooner, since [bug 220](bugs/220-cheat-gets-no-turn.md)'s fix.

## Longer locks

These are sums, and were not measured. [Bug 9](bugs/009-gap-counts-one-message.md) has the steps. The workloads' limits are unchanged, so they are missed.

| Bounds | A connector's gap | Six hops | The workload's limit |
|---|---|---|---|
| Usual | 4.8 s, now 7.75 s | 40.65 s | 30 s |
| `slow-ledger` | 12.3 s, now 32.5 s | 171 s | 75 s |

## Availability, and what an operator must do

Each bug's page has its own cost. These are the ones that an operator will meet.

| Change | Bug |
|---|---|
| A replica that finds damage, another history or a later process of itself stays out, and says what to do. | 14 to 19, 235 |
| A notary is unready until nearly all the directory's notaries have answered it. | 27 |
| A lone replica waits after its clock leaps. | 92, 206 |
| A wallet whose clock is over a minute ahead has its orders refused. | 39 |
| Standbys and restarted connectors link to every ledger. On three cores, 30 of `meridian`'s connectors took 17.7 s to restart, against 4.2 s, and all 300 took over 150 s, against 54 s (one run each). | 210, 260 |
| A wallet needs `private_wallets` to reach other wallets at private addresses. | 83 |
| A change of a wallet's token ends its Open Payments grants. | 245 |
| A bill at a wallet of the earlier release cannot be quoted for. | 7 |

## Formats

Data folders of ccfae1d are still read, and replicas can be upgraded one at a time. Messages have only gained fields at their ends: `Request`, and the replicas' `Raft`, `Survey`, `Standing` and `Fetch`.
A replica has new small files beside its log, and a notary's store has a new table. A wallet keeps its customers' choices on its ledger, and `webhooks.json` is format 2.
