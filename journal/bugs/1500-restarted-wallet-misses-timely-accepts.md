# 1500. A wallet that restarts with thousands of offers open turns away timely acceptances while it catches up

- State: open
- Class: E
- Takes: a wallet's restart under load, and a receiver that signs half a second before its deadline
- Found by: an independent check
- Tests: `TestARestartedWalletTakesTimelyAcceptances`

**How it showed.** `relay-lab bench brink --on corridor --seed 1507 --rate 5000000 --seconds 40`, on four cores, had 127 breaches of `timely_unpaid`. The wallets were started again at 25.75 s, with some 13,000 payments open.
The one that we traced answered `unavailable` for the next 0.4 s or more, and showed its offers again at 26.34 s. Just 127 unpaid payments were first accepted between 25.75 and 26.05 s. None was split, and nobody was told anything false.

**Cause.** A wallet answers no call until it has caught up with its ledger, and the audit excuses it only until its process starts. We did not profile that time.

It is not new: 701b10d5 had 390 such breaches on the same workload, which we did not trace. At 2 million an hour there were none. It is a matter of real time, so it has no test.

On `meridian`'s network it shows at any rate that we tried, since 40 wallets that restart on one machine make some 20,000 links at once. A wallet also used to wait up to 2 s for price lists before it took an answer, and [no longer does](../siege-or-surge.md#two-other-workloads-when-shortened-to-50-s).
On 16 cores, acceptances were still lost for 2 s after the restart. A wallet could link to its own ledger and its notaries before the rest. That is not tried.

**Traced again,** at 4 million an hour on three cores, with 10,600 payments open and 25 breaches. The two that we followed had deadlines 0.55 s after their wallet's process started.
That wallet was `unavailable` at 0.33 s, took their acceptances at 0.40 s, and showed their offers again at 0.53 s. The three wallets were ready after 0.67 s.
The driver asked again every 60 to 100 ms, so to hold an early call until the wallet is ready would gain no more than that. To sign sooner is to sign before reading the escrow, which promise 4 forbids.
What is left is to read that one escrow ahead of the rest. That was not built. It would shorten the time and not end it, since the audit excuses none of a start.
