# 7995. On a busy machine, a standby takes 9 s to replace the second node that hangs in a minute

- State: open
- Class: E
- Family: faults
- Takes: a leader's machine that is under 30% idle, and a hang within a minute of the pair's last, or of that machine being full
- Found by: a review
- Tests: `TestASecondHangInAMinuteIsMetInTwoSecondsOnABusyMachine`, and for what is mended `TestAHungNodeIsReplacedInTwoSecondsAfterLossOrOnABusyMachine`

**How it shows.** Promise 16 has a partner serve within 2 s, unless a machine is short of CPU or the ledger is beyond its bounds. Elsewhere a machine counts as short of CPU only when it is under 10% idle.
In the test the leader's machine is a quarter idle, and a node that has replaced a hung one hangs too. Its partner is named after 8.6 s. We have not shown this on processes.

**Cause.** The leader [gives such a node more time](../full-lines.md), since needless takeovers kept a large network overloaded. It cannot tell a node that hung from one that was starved, so it cannot tell whether the last takeover was needless.

**What is mended.** The wait for loss is narrowed in [8040](8040-another-sites-loss-delays-takeovers.md). The 8 s for load used to follow every takeover, even a pair's first start.
Between 10% and 30% idle they now need a sign that the pair may go on trading places: the last node was replaced for silence or slowness alone, the chosen one has yet to speak, or the machine has been full in the last minute. Otherwise the node has 0.8 s more, and is replaced after 1.4 s.
So such a machine may make one needless takeover for each pair before it waits. Under 10% idle the wait is as it was. We have not played `national` with this.

**What to try.** Have a replaced node say whether its machine was short of CPU, which it knows, and wait only then.

**A review.** The old marked test runs unchanged as an ordinary one, and the new marked one has the same limit of 2 s. Its case of loss has one lossy line, so no test holds two lossy lines to 2 s. 8040 says why.
`TestANodeThatHasJustTakenOverOnFullMachinesIsGivenTime` is stricter for a node that waits, which must now have 8 s where it had to have over 1. But a pair's first node had lost its lower bound, so nothing checked its 0.8 s more. It must again have over 1 s, and at most 1.5.
