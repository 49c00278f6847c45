# 584. Mending a fork goes by two clocks, and can keep the lost machine's key and revoke its successor's

- State: fixed
- Class: C
- Takes: an operator's act
- Found by: a reader of the fix of bug 490
- Tests: `TestMendingLeavesNoLostKeyGoodWhateverTheClocksAndWhicheverCopySigns`, `TestMendingAForkKeepsTheSuccessorOfALostMachine`

**How it showed.** A node is replaced, or its keys are revoked, from one copy of the offline folder. Its machine is later carried off, and replaced from another copy, on a computer whose clock is behind the first's.
The entry that mended the fork listed the lost key. It was shown with the code that the commands call, and not on real processes.

**Cause.** The fix of [bug 490](490-mended-fork-keeps-lost-key.md) let the later replacement win, by the times in the revocations. Those come from the signers' clocks, and `--stolen` backdates them.

**The fix.** If both branches have replaced the node, nothing is signed until the operator repeats the replacement. That revokes the keys that either branch gave it. A replacement in only one branch wins as before, whatever its time.

**What it costs.** That refusal, and one more replacement, also when both clocks were right. No format changes.

**The tests.** The first runs six stories, for a notary and a ledger, with the clock going forwards and backwards, and mends from each of three copies. Every story fails without the fix.
Two cases of the second, which runs the real commands, used to be mended by the clock. They now expect the refusal, and check the same keys after the repeat.
