# 862. If the machine is starved for longer than a universal payment's gap, its connector can lose the payment

- State: fixed
- Class: A
- Takes: overload far beyond the published bounds
- Found by: a tester of the old record
- Tests: `TestAConnectorThatIsStarvedWithinItsGapLosesNothing`, `TestAConnectorThatIsStarvedForLongerLosesNoMoreThanItsCap`, `TestAConnectorThatLagsTakesNoMoreForAGap`, `TestAConnectorCanDeclineUniversalMode`

**The fix.** The loss itself can still happen, as the brief allows beyond the published bounds. What changed is the promise and the size of the harm. P60 is now stated in the brief's terms. By default at most half of an account is at stake, a connector that lags takes no more, and `atomic_only` declines the mode. [The journal](../universal-exposure.md) has the reasons.

The rest of this page is from before the fix.

**How it showed.** 33 nodes and the driver share one core, at several times what it can carry. From 6 s on, 150 busy loops share it too. The workload is `tiny`, with its honest atomic payments made universal.

    generate.py tiny w --rate 2000000 --seed 1
    sed -i 's/,atomic,\([0-9]*\),accept,\([0-9]*\),honest/,universal,\1,accept,\2,honest/' w/payments.csv
    taskset -c 0 lab/scripts/starve 150 relay-lab w run

Connectors lost nine hops in the first of three runs, and none in the others.
With 80 loops it [did not show](../known-gaps.md#overload-and-connectors-money), nor has it with orders alone. No atomic payment was split, and every ledger conserved money.

**Promise broken.** P60: overload loses no money. That is wider than the brief, and than promise 2, which hold a universal claim safe only within the published bounds.

**Cause.** All nine payments of the first run were locked on every hop by 5.7 s, before the loops began. Their receivers' ledger executed them at 16.4 s, within their expiries.
The news and the connector's claim then took 14.6 s, where 7.8 to 8.6 s were left. The connector logged each loss with that cause.
That figure runs until the connector hears that it has lost, so the claim itself may have been quicker. The marked test only delays the news, in the simulator.

**Where the time goes.** It goes in the ledgers, whose leaders wait for a CPU and are then replaced. We repeated the case 13 times, with throwaway builds that logged each claim and each long round.
One run lost two hops. In each run the slowest hop took 7 to 14 s, from the outgoing execution until the incoming escrow was settled. This is one of the two that were lost.

| Step | Seconds |
|---|---|
| The outgoing ledger commits the execution, and sends the news | 4.5 |
| The connector reads it | 2.0 |
| The connector sends the claim | 0.0 |
| The incoming ledger reads it | 0.1 |
| That ledger has not executed it when it refunds the escrow | 7.7 |

Among the slowest hops that we read, a connector usually sent its claim in the round that brought the news. The longest wait there was 5.3 s, while the ledger had no leader.
In four runs we also measured the replicas' rounds that took over a second. Those 49 rounds took 129 s, in which their processes got 0.57 s of CPU. That is about one process's share of the core.

Two things are of our own making. A node sleeps briefly after each round, and then waits about 0.2 s for a CPU. And followers depose a leader that is only starved, after the timer of [bug 861](861-starved-failover.md).

**What was tried.** A change was built for each, and neither was kept. With the first, a starved node sleeps only every 2 s. With the second, followers give a starved leader up to 10 s more, in place of 1.5 s.
Each ran four times, beside the others on a core of its own. The first row is four of the 13 runs above.

| Change | Slowest hop of each run, in seconds | Hops lost | New leaders, in all |
|---|---|---|---|
| None | 11.7, 7.8, 7.6, 12.3 | 0, 0, 0, 0 | 21 |
| Fewer sleeps | 6.1, 27.4, 11.0, 17.1 | 0, 62, 0, 6 | 31 |
| More patience | 3.9, 13.6, 15.2, 8.3 | 0, 0, 4, 0 | 1 |
| Both | 18.2, 12.4, 4.4, 14.4 | 0, 0, 0, 0 | 6 |

Runs vary widely, and no row is clearly quicker than the first. Each has a hop that is longer than the last connector's gap of about 8 s.
More patience nearly ends the elections, but a starved leader then takes up to 10 s over one commit. It would also lengthen a real failover, which is bug 861.

**Why no fix covers every stall.** No rule of admission can foresee a stall that begins once the money is locked. After that, each ledger acts alone.
The outgoing one must honour a timely claim. The incoming one cannot tell a starved connector from one that will never claim, and must refund at the expiry, or a connector could strand its sender's money (P9, P21).
Any longer gap is beaten by a longer stall. Atomic mode has no such loss, and a connector that fears one can publish a longer `downtime`.
