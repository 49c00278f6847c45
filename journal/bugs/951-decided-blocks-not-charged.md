# 951. A faulty proposer gets more than its share of the log, since a member charges it only for the blocks that it votes on

- State: fixed
- Class: E
- Takes: a hostile member
- Found by: a run of the tests on crowded cores
- Tests: `TestAProposerGainsNoRoomByLeavingOutEachMemberInTurn`, `TestBlocksThatAreLearnedLateLeaveADebtOfOnlyOne`, `TestAProposerFillsOnlyItsShareOfTheLog`

**How it showed.** `TestAProposerFillsOnlyItsShareOfTheLog` failed 1 run of 9 on crowded cores: the proposer had twenty large blocks, where it usually has nineteen. A copy of the test that printed each member's allowance had twenty in 2 runs of 93.

**Promise broken.** docs/notary.md: a member may propose 2 MiB a second.

**Cause.** A member charged a proposer as it prevoted. One that read the quorum's votes before the block, or fetched the block, charged nothing. In both runs that had twenty blocks, that had happened at two of the three honest members, whose votes then made a quorum for one more. A proposer can arrange it, by keeping each block from another member. It can then have up to one and a half times its share in a committee of four.

**The fix.** A member also charges the author of each decided block that it has not been charged for, even into debt. It does not add to a debt, and does not charge for what it fetches before its engine first starts.

**What it costs.** A member that falls far behind while it runs, and then catches up, has charged for those blocks all at once. It may then prevote nil for an honest proposer's blocks of over 32 KiB, until that proposer has left a second's allowance unused at most. This fails a round only if f others give no vote either. Not measured on real processes.

**The tests.** In the new one the proposer leaves out each member in turn. It got 13.6 MB of a share of 10.5 without the fix, and 9.9 MB with it, in five runs of five each. The old test is unchanged.
