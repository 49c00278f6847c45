# 862. If the machine is starved for longer than a universal payment's gap, its connector can lose the payment

- State: open
- Class: A
- Takes: overload far beyond the published bounds
- Found by: a tester of the old record
- Tests: `TestAConnectorThatIsStarvedForLongerThanItsGapLosesNothing`, and `lab/scripts/starve` as below

**How it shows.** 33 nodes and the driver share one core, at several times what it can carry. From 6 s on, 150 busy loops share it too. The workload is `tiny`, with its honest atomic payments made universal.

    generate.py tiny w --rate 2000000 --seed 1
    sed -i 's/,atomic,\([0-9]*\),accept,\([0-9]*\),honest/,universal,\1,accept,\2,honest/' w/payments.csv
    taskset -c 0 lab/scripts/starve 150 relay-lab w run

Connectors lost nine hops in the first of three runs, and none in the others.
With 80 loops it [did not show](../known-gaps.md#overload-and-connectors-money), nor has it with orders alone. No atomic payment was split, and every ledger conserved money.

**Promise broken.** P60: overload loses no money. That is wider than the brief, and than promise 2, which hold a universal claim safe only within the published bounds.

**Cause.** All nine payments of the first run were locked on every hop by 5.7 s, before the loops began. Their receivers' ledger executed them at 16.4 s, within their expiries.
The news and the connector's claim then took 14.6 s, where 7.8 to 8.6 s were left. The connector logged each loss with that cause.
We did not break those 14.6 s down, or try to shorten them. Some may be our own queues, or the timer of [bug 861](861-starved-failover.md), so these nine losses may have been avoidable. The marked test only delays the news, in the simulator.

**Why no fix covers every stall.** No rule of admission can foresee a stall that begins once the money is locked. After that, each ledger acts alone.
The outgoing one must honour a timely claim. The incoming one cannot tell a starved connector from one that will never claim, and must refund at the expiry, or a connector could strand its sender's money (P9, P21).
Any longer gap is beaten by a longer stall. Atomic mode has no such loss, and a connector that fears one can publish a longer `downtime`.
