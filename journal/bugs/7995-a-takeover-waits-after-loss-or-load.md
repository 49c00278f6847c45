# 7995. A standby takes up to 9 s to replace a hung node after packets were lost, or on a busy machine

- State: open
- Class: E
- Family: faults
- Takes: a hang or a cut just after a line has dropped packets, or within a minute of a takeover while the leader's machine is under 30% idle
- Found by: a review
- Tests: `TestAHungNodeIsReplacedInTwoSecondsAfterLossOrOnABusyMachine`

**How it shows.** Promise 16 has a partner serve within 2 s, unless a machine is short of CPU or the ledger is beyond its bounds. In the test the leader names the partner after 3.9 s if the node's line has dropped packets, and after 8.6 s if its own machine is a quarter idle. Otherwise it takes 0.6 s.
Elsewhere a machine counts as short of CPU only when it is under 10% idle. We have not shown this on processes.

**Cause.** The leader [gives such a node more time](../full-lines.md), since needless takeovers kept a large network overloaded. It does so even if the partner's line is sound and the partner answers at once.

**What to try.** Wait longer for loss only if the partner's line has it too, and for load only after a takeover that has proved needless.
