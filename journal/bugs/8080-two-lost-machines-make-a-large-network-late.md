# 8080. The loss of two machines makes a large network late for half a minute, and timely acceptances are refunded

- State: open
- Class: B
- Takes: a large network with standbys under load, and the loss of machines that each hold some 200 nodes
- Found by: a benchmark
- Tests: `TestANationalNetworkOutlastsTwoLostMachines`

**How it shows.** `lost-machines` on `national` at 50 million an hour had 36 machines of eight cores. At about 60 s one was destroyed, and another lost its power for 7 s. Both runs were prompt until then, and neither split a payment.

| Commit; seed | Paid | Within a second, from 65 s | Prompt again | Breaches |
|---|---|---|---|---|
| 7f7b94dd; 8140 | 72% | 3% | Not in the minute that was left | 265,222 escrows held too long, and 807 timely acceptances unpaid |
| 3e679d8d; 8172, on other hosts | 93% | 72% | At 88 s | 42 timely acceptances unpaid |

The second has the fixes of bugs 7960, 7961 and 8040. The marked test needs 240 cores on one machine, so it has not been run.

**Cause.** It is traced only in part. The two machines had some 200 active wallets and connectors, but 495 nodes took over, and 317 live ones stood aside. Each successor makes its links and routes anew, and so delays the next.
We read the events of two of the 42 payments. In both, the receiver's wallet changed nodes while its offer was open, though both of its nodes were alive. One changed twice in 4 s. The other 40 are not traced. The histories were too large to fetch, so only the audit's report, those events and the nodes' logs were kept.

**What to try.** A leader's patience goes by its machine's idle time over 6 s, so the first seconds of a surge of takeovers have none. It might go by how many takeovers it has lately seen. Wallets also founded committees "to share the load" while they were late, in the first run.
