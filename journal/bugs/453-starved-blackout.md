# 453. On a machine far too small, escrows settle late after a power cut, and a receiver that answers at once can be too late

- State: open
- Class: B
- Takes: overload and an ordinary fault
- Found by: a tester of the promises
- Tests: `TestEscrowsSettleSoonAfterAPowerCut`, on eight cores

**How it shows.** The workload runs 470 processes at 2 million payments an hour, and cuts the power of all of them twice. No money was lost, and no payment was split. Each row is one run, on a busy machine.

| Seed | Code | Paid | `held_too_long` | `timely_unpaid` |
|---|---|---|---|---|
| 1 | ad940a1 | 68% | 60 | 1 |
| 13031 | ad940a1 | 65% | 2,669 | 1 |
| 1 | 4277602 | 67% | 62 | 3 |

In the first two runs, the unpaid payments were offered in their last second. The driver was starved too, and its accepts left 364 and 244 ms before the deadline, so neither was a timely signature that was refunded.
In the third, the offers were read 7 to 13 s after their hops were locked, and the accepts left 41 ms before, and 0.4 and 3.4 s after, their deadlines. We could not tell how much of that was the wallet's and how much the driver's.
Runs that were starved yet more had [up to 44 unpaid](../known-gaps.md#overload-and-connectors-money). In the three that were read, the wallet had not answered the accept.
That needs no power cut: in [one overloaded run](../old-record.md#the-runs) with no fault, a wallet left an accept unanswered for 4.5 s.
Nor do late escrows: on the same eight cores, the 20,000 deadlines of `storm` were refunded up to 18 s late, and ccfae1d fails that run too.

The power cut of `outage` at 500,000 an hour had five late escrows, of up to 2.6 s. There the driver took 17 s to start the nodes.

**Promises broken.** P9 and P12: money is free within seconds of a deadline, once the faults have ended.

**Cause.** Much of it is the machine: in the second run the driver took 34 s to start the nodes again, where the audit allows for 5. The rest is ours.

- Starved replicas depose each other. Two ledgers had six terms each in 11 and 22 s, with no fault, and applied their verdicts 9 s after the others.
- A committee caught up 21 s after its last member had started.
- A starved wallet took 13 s to show an offer whose hops were locked. See [bug 454](454-starved-automatic-receiver.md).

**What was tried.** Bugs 64 to 69 mended the causes that were found at first. Nothing has been tried for these three.

**Since then.** With the fixes of bugs 861 and 1010, seed 1 paid 76%, with no `timely_unpaid` and 109 `held_too_long`, by up to 15 s. The eight that we read were refunds of payments that began in the last 340 ms before the first cut. The driver took 36 s to start the nodes after it.

**With credits.** Its test has not been run again.

**At the last check.** It is not shown to be closed: its test needs eight quiet cores, and has no new result.
