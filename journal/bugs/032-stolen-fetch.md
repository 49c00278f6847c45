# 32. One faulty notary keeps a busy log to itself for good, by keeping a member from fetching a decided block

- State: open
- Class: A
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestOneFaultyMemberCannotKeepABusyLogToItselfByWithholdingBlocks`, `TestMembersThatAreKeptMovingStillLearnOfADecision`

**Seen at ccfae1d** (simulator): "no honest entry is in the log after 1m0s: all 118 blocks since were the faulty member's", 5 of 5 runs, 6 s; treadmill: "waited 7.25s for the log", 5 of 5, 0.2 s; controls pass.

**How it shows.** Each honest member of four has 256 KiB waiting. The faulty one keeps its block from one member, claims to be far ahead, and is asked for it. It answers only when all three honest rounds have failed, and repeats this at every height. In the second test it keeps two members voting at a height that the third has decided.

**Promise broken.** threat-model.md: f notaries cannot "prevent" a verdict. Its known gap about withheld blocks admits only lateness, and only "far apart".

**Cause.** Nobody announces a decision. `Log.chase` (`gossip.go`) asks one member, on its unproved word, and then nobody for `lag`, which a backlog stretches to 800 ms. A member that is one block behind asks only once its own engine has stood still that long. A faulty member controls both timers.

**A way to fix it.** Send the deciding precommits to all. A member that has them and lacks the block asks f+1 members at once. Count `lag` from when a peer was first seen ahead. The risk is f+1 copies of a large block. Tried in a rough trial: both pass.
