# 9. The gap between timeouts omits the messages of a failover or restart, so a connector loses within all bounds

- State: open
- Class: A
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestTheGapCoversDelaysThatAreWithinTheBounds`

**Seen at ccfae1d** (simulator): "c paid 30000 on B and lost its 30001 on A, with every delay within its bound", in 3 of 3 cases, 1 run, 0.2 s. Three controls pass.

**How it shows.** The receiver claims just before its expiry. With messages of 990 ms (bound 1 s), one restart of 50 ms loses the payment, and so does a failover on each ledger. With keygen's bounds it takes both failovers and an outage within `downtime`.

**Promise broken.** promises.md 2; protocol.md calls "`worst(to)` + its own longest downtime + `worst(from)`" safe.

**Cause.** `gap` (connector.go) counts one message for each ledger. Reconnecting, finding the leader, watching and repeating a claim take many more. journal/timeouts.md knows that failover must cover "one commit and three messages", and downtime "seven messages". But `Bounds.Failover` and `downtime` are defined without them, and nothing adds them.

**A way to fix it.** Add those terms in `gap`. Tried: the test passes with all of them, and also with only the seven messages, which proves less. By arithmetic the usual 4.8 s becomes 6.6 s, or 5.5 s; six hops then lock for 34.9 s, or 29.4 s, against the workload's 30 s. The story `refusals` then fails, and must follow.
