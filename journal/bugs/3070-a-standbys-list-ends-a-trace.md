# 3070. A lost payout is not made again after a takeover, if the standby had restarted without its price

- State: fixed
- Class: A
- Takes: a restore, a restart of a connector's standby, a rise of the price, and a takeover
- Found by: an independent trial
- Tests: `TestAPriceThatOnlyAStandbyHadEndsNoTrace`, `TestAStandbysPriceEndsATraceOnceItHasTakenOver`

**How it showed.** Both nodes are fed a price for five minutes. A minute later the standby restarts, which ends its copy, and the active node makes three more payments. Both are fed a higher price, the standby takes over, and the outgoing ledger is restored.
Those payouts are `blocked`, "the connector was not paid enough", and their receivers have nothing until the operator settles. That showed in 2 runs of 2, and not without the restart. The connector has lost no disk, and the trace is there.
The same follows if a higher fee is put in the standby's file first.

**Promise broken.** 11.

**Cause.** It remains of [2789](2789-payout-at-a-forgotten-price.md). `Traced`, in `prices/trace.go`, ended a trace at any later list that the node remembered. But a standby's lists were never in force.

**The fix.** At a connector that has a standby, a list ends a trace only from the time at which this node last became active. From then on it writes the traces itself.

**Not chosen.** If no list ended a trace, any connector that raised a price by a restart could be bought from at the old one for up to ten minutes.
A stored mark on each list that was in force would be wrong at a node that was replaced and had not heard yet.

**Cost.** A rise that comes with a takeover writes no trace until the next payout. If there is none, and a second takeover comes before the restore, the old price counts to the end of its ten minutes, as it does after a lost disk. That is [bug 3221](3221-an-old-price-after-two-takeovers.md).
