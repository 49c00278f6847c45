# 761. One cut link between two notaries stops a founding, and every atomic order is refused

- State: fixed
- Class: D
- Takes: an ordinary fault
- Found by: a tester of the core
- Tests: `TestOneCutLinkDoesNotStopAFounding`, `TestBeingAskedToFoundAgainDoesNotHideALostDisk`

**How it showed.** Every node was up, but two notaries had not heard each other since one of them started. No committee with both was founded while that lasted. With no notary to spare, 120 orders of 120 were refused, in 4 runs of 4 on real processes.
Nor did a committee with a stolen key get its successor. It was in no release.

**Promise broken.** notary.md: founding needs only that every member is up.

**Cause.** Since the fix of [bug 626](626-late-founder-counts-as-lost.md), a signature waited without limit for every other member to answer the roll call.

**The fix.** After 1.5 s it signs all the same, but makes no note that its store is older than the log. The note is what needs every answer.

**What it costs.** A member that signs in that way, and then takes its seat only after the first charter, counts as a lost disk until it has caught up. So bug 626 can still happen to a member that is both cut off from another and killed during the founding.

**The tests.** The first fails without the fix. The second now goes on asking until the member signs, so that it covers this path too. On real processes all 120 orders were paid, with four notaries and with seven.
