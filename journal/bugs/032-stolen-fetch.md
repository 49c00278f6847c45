# 32. One faulty notary keeps a busy log to itself for good, by keeping a member from fetching a decided block

- State: fixed
- Class: A
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestOneFaultyMemberCannotKeepABusyLogToItselfByWithholdingBlocks`, `TestMembersThatAreKeptMovingStillLearnOfADecision`, `TestAFullBlockThatIsOnItsWayIsNotFetched`

**How it showed.** Each honest member of four has 256 KiB waiting. The faulty one keeps its block from one member, claims to be far ahead, and is asked for it. It answers only when all three honest rounds have failed, and repeats this at every height. In the second test it keeps two members voting at a height that the third has decided. The promise was in threat-model.md: f notaries cannot "prevent" a verdict. Its known gap about withheld blocks admits only lateness, and only "far apart".

**Cause.** Nobody announced a decision. A member that was behind asked one other, on its unproved word, and then nobody for up to 800 ms. If it was only one block behind, it asked only once its own engine had stood still for that long. A faulty member controlled both timers.

**The fix.** A member sends all the others the precommits of each block that it decides or fetches (`announce`). One that has them and lacks the block asks f+1 members at once, of whom one is honest (`fetchDecided`). In a backlog it first waits some 75 ms. If the announcement is lost, the old way of asking remains, but counts from when another member was first seen ahead, whatever the engine is doing.

**What it costs.** One more packet to each member at each height. A member that lacks a decided block may be sent f+1 copies, and drops all but the first without checking them. In a flood on real processes, our first version fetched up to 46 MB of blocks that were already on their way. The wait in a backlog cut that to under 10 MB. Not measured with full blocks far apart.

**The tests.** Without the fix no honest entry was in the log after a minute, and the treadmill's entry waited 7.25 s. With it they wait 40 ms, or 330 ms where a packet takes 40; five runs of five. The scripts still pass if only one part of the fix is removed. The adversary's timed phase then reports a member left behind: in 39 of 60 schedules for `bugs/unannounced-blocks.patch`, 43 of 60 for `slow-fetch`, and 4 of 80 for `unannounced-fetches`.
