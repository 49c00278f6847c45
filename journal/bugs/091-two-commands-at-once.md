# 91. Two of an operator's commands at once cut each other off until both time out, though both have moved money

- State: fixed
- Class: D
- Takes: plain use
- Found by: the opening review
- Tests: `TestTwoOfAnOperatorsCommandsAtOnceAreBothAnswered`

**How it showed.** The replicas were 50 ms apart, there and back. Two `relay issue` commands started together. Both were committed, and neither was answered before its timeout. No answer was wrong, and no key paid twice.

**Cause.** Each command links as `LEDGER/operator`, and a ledger ends a member's link when it dials again. So each ended the other's link before its reply.

**The fix.** A command waits for a lock on its key file. If its time runs out first, it says `busy`, and that it sent nothing. Commands on different machines still collided, which was [bug 265](265-operators-on-two-machines.md).

**What it costs.** Commands with one key run one after another, and a paused one holds up the rest.

**The tests.** The test is the case that first showed it. It failed three runs of four without the fix, and passed five runs of five with it.
