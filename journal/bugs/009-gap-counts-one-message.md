# 9. The gap between timeouts omits the messages of a failover or restart, so a connector loses within all bounds

- State: fixed
- Class: A
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestTheGapCoversDelaysThatAreWithinTheBounds`, `TestTheGapCoversEveryDelayAtItsBound`

**How it showed.** A receiver claimed just before its expiry. With messages of 990 ms against a bound of 1 s, one restart of 50 ms cost the connector the payment, and so did a failover on each ledger.

**Cause.** The gap was `worst(to) + downtime + worst(from)`, which counts one message for each ledger. Making a link, finding the leader, reading the execution and repeating a claim take many more.

**The fix.** `protocol.SafeGap` adds up [every step](../../docs/protocol.md#listings), for one failover on each ledger and one outage of the connector, each at the worst moment. That is 22 messages and three commits more. The connector in Python and the independent check use the same sum.

**What it costs.** Money is locked for longer behind a connector that has stopped, and **six hops no longer fit the workloads' limits,** which we left as they are. These figures are arithmetic; we did not run the workloads.

| Bounds | Gap before | Gap now | Six hops, after the deadline | The workloads allow |
|---|---|---|---|---|
| The usual | 4.8 s | 7.75 s | 40.65 s (was 25.9 s) | 30 s, which four hops fit |
| Commits of 3 s, with [bug 10](010-generated-failover-too-short.md) | 12.3 s | 32.5 s | 171.15 s (was 67.15 s) | 75 s, which three hops fit |

We looked for steps to shorten first. To fit, the usual gap would have to be 5.62 s. Suppose that a new leader never needed a new link and sent executions unasked, that a link took one round trip, that a client's greeting carried its read, and that reads took no time at the leader. That would save 14 messages and two commits, and leave 5.85 s. So we built none of it. A shorter published failover would fit, but nothing shows that a ledger could keep it.

**The tests.** The first is the case that showed it: three of its cases failed without the fix, and all pass with it. The second has all three faults with delays close to their bounds, on ledgers of one replica and of three. Its claims used 35% to 62% of the gap, so it does not show that every term is needed. The simulator also checks the gap of every escrow that a connector prepares. The thieves in `lab/attacks` now pay the longer gap, and so that it hides nothing, the thefts by dust and the tests of bugs 4, 5, 6 and 8 still require a claim within 4.8 s.
