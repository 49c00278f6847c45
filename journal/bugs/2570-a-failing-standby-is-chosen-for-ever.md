# 2570. A node that cannot take over is chosen again and again, and its partner never

- State: fixed
- Class: E
- Takes: a taken port, while both nodes wait
- Found by: an independent trial
- Tests: `TestANodeThatWasChosenInVainYieldsToItsPartner`

**How it showed.** It was chosen 21 times in 20 s, and payments got `unavailable`.

**Cause.** Since the fix of bug 2319 such a node stands by again, and the umpire chose the last to do so.

**The fix.** Until an active node is heard, the partner of the one last chosen comes first.
