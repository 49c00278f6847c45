# 682. A liar that keeps the log going can keep a stranded member from ever mustering

- State: fixed
- Class: A
- Takes: a bug in the engine, of which none is known, and a hostile member
- Found by: a tester of the notaries
- Tests: `TestALiarsBlocksDoNotKeepAMemberFromMustering`

**How it showed.** Four members run over a modelled log. One has halted after a fork. Another restarts, and cannot catch up, since the third is a liar that flushes for nobody. The liar keeps putting entries into the log.
The three honest members all have a payment's page, and a ledger that asked got no certificate.

**Promise broken.** notary.md: a committee "still certifies every verdict that 2f+1 running members have on their disks". That is the fix of [bug 410](410-all-members-halted.md).

**Cause.** There were two. A member that had not caught up mustered only after 10 s without a block, and any block began that wait again.
And each round of calls asked about its newest page, while a muster needs two replies about the same one. A liar files a page whenever it says that it has begun a new life.

**The fix.** A member musters if it has not caught up 10 s after it opened its seat, whatever the log does. It keeps to the same last page for 10 s at a time.
The rule for endorsing is the same, and `lab/models/fork.pml` already lets any member muster at any time.

**What it costs.** A member that is merely slow to catch up, such as one that copies a large snapshot, now musters too. It sends each other member up to four small calls a second, each of which has a page read, and it may log the muster's warning about every 10 s.
A page that it gains during a muster waits up to 10 s for the next.

**The tests.** Both cases fail without the fix, and the one with a page in every block also fails with only its first half. It was not run on real processes.
