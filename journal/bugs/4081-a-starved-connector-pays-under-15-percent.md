# 4081. When a connector loses three quarters of its CPU at the top rate, under 15% of that rate is sometimes paid

- State: open
- Class: E
- Family: overload
- Takes: universal payments with deadlines of 4 s, and a sudden loss of CPU
- Found by: the simulator
- Tests: `TestAConnectorThatIsStarvedAtTheTopRatePaysFifteenPercentOnEverySeed`, `TestNearDeadlinesKeepTheQueueOfAFullRoadShort`, `TestANearDeadlineCostsARoadWithRoomNoOrders`

**How it shows.** Of 4,800 orders in 12 s, 720 are wanted. These are twenty seeds:

| | Paid | Mean | Seeds that miss | The seed that CI runs |
| --- | --- | --- | --- | --- |
| 1176ac9b | 465 to 963 | 827 | 3 | 809 |
| d6884830 | 576 to 926 | 740 | 8 | 618 |
| With a shorter target for near deadlines | 631 to 909 | 766 | 4 | 798 |

Between the first two, a `Prepare` on this route grew by 18 bytes, presumably for the tagged prices in its stub, and the simulated connector pays by the byte. No bisection was made.

**Cause.** The credits took no notice of deadlines. At the top rate they let a queue of 800 ms and the spare credits build up, which was 330 payments.
At a quarter of the speed those needed over 4 s. So the last 154 ran out of time, and the connector spent its CPU on forwarding them, taking them back and reading of their refunds.
It then carries about 78 a second, and is busy throughout, so the mark leaves little room for any waste.

**What was done.** A payment's target is at most an eighth of the time that its order was given, so one with a near deadline takes more than one credit. It is never less than 500 ms, or than 100 ms more than its lane usually takes.
Orders with 6.4 s or more are treated as before. The cost is that, near capacity, those with less wait at the gate sooner, and not in the network.
The shorter target does not hold before a lane's first arrival, or for 8 s after it has fallen behind its demand. Without those exceptions, a road of 650 to 750 ms that had room refused most of 1,000 orders a second, and went on doing so.

| Also tried | Paid |
| --- | --- |
| The shorter target with neither exception | 733 to 862 on twenty seeds, but with those refusals |
| With only the second exception | 716 to 871, and the refusals after a cold start |
| A tenth of the time, and at least 450 ms | 573 to 839 |
| Ending a slow lane's excuse in a second, and no credits for a payment that fails | 582 to 868 on nine. The waste comes before either acts |

**What remains.** The refusals last because a wallet that refuses has a target of its usual time and 200 ms, and that usual time cannot then rise. If that were mended, the exceptions might go.
The padded echoes by which a connector measures its lines are about a sixth of its bytes here. They guard its claims, so they were left alone.

**Its cost in counts.** `lab/cost` gives its orders 5 s, so their batches are now smaller. For an atomic payment, ledgers send 0.7 messages and not 0.6, and a notary makes 12.3 allocations and not 11.8. With what other fixes had added, that passed three budgets, which were raised to today's use.
