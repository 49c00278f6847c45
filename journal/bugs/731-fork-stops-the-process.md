# 731. A notary that meets another branch of the log in a vote exits, and does not halt in that committee

- State: fixed
- Class: D
- Takes: an operator's act
- Found by: a check of the promises
- Tests: `TestAMemberOnAnotherBranchPartsAndDoesNotFail`, `TestAMemberWhoseLogHasPartedHalts`

**How it showed.** The fork was made outside the assumptions: all four notaries went back to a copy and lived on, and one then got its disk of the first branch.
That one exited with "the log's engine stopped". It raised no alarm of its own, and left its other committees too. [notary.md](../../docs/notary.md#if-the-log-forks) says that it halts in the one committee.

**Cause.** The member halts when it counts a block that contradicts its pages. But if it is at the same height as the others, the engine meets their next block first. It panics when a quorum votes for a block that does not follow its last,
and the log took every end of its engine for a failure.

**The fix.** The log knows that panic by its words, stops, and tells the core, which halts that seat. Any other panic still stops the node. Within the assumptions no quorum votes for such a block.

**What it costs.** Nothing.

**The tests.** The first runs real engines on two branches, and would also notice if CometBFT changed its words. Both fail without the fix.
On real processes the heights must meet, which is a matter of chance. Before the fix the member exited in 3 forks of 10. After it none did in 50, and it halted in each of the 7 in which its engine panicked.
In the other forks it fetched the other branch's blocks before it saw a vote. It then ran on without halting, as it did before; where we looked, it was unready and listed the others as `forked`.
