# 221. In a flood, two faulty notaries of seven can hold up refunds for more than 2 s

- State: fixed
- Class: E
- Takes: a hostile member
- Found by: a developer of the notaries' log
- Tests: `TestTwoFaultyProposersCannotHoldUpABackloggedLog`, `TestABacklogGivesAFaultyProposerLittleMoreTime`, `TestAFullBlockIsGivenTimeToArrive`

**How it showed.** Every member has a full block waiting, and packets take 1 ms. The two faulty members propose one after the other, and use all their time. An entry waited 2.4 s for the log, where notary.md promises a refund within 2 s. No money was at risk.

**Cause.** A backlog stretched the wait for a proposal to 750 ms, so that a block of 1 MiB had time to arrive. Anyone can make a backlog, and two faulty members can have three turns before an honest block is decided.
The wait alone could not be cut, since a member cannot tell a large block from a faulty proposer's delay.

**The fix.** The wait and the block shrink together. A proposer has 375 ms in a backlog, and an honest one puts at most 576 KiB in its block, so members that need 600 ms to read a megabyte still lose no round.
A committee that is slow all over adds the time that its votes take, up to the old 750 ms, and its blocks grow in proportion. Which blocks are valid has not changed.

**What it costs.** A backlog takes up to twice as many blocks. A faulty author's largest entry can leave only 64 KiB of an honest block for the others, as often as its allowance lets it.
During an upgrade, an older member's full block has only the shorter wait. In `BenchmarkCommittee` with 20,000 lapses on three cores, their p99 was 4.5 to 5.3 s before and 4.8 to 5.5 s after, in three runs each. A distant committee's highest rate was not measured.

**The tests.** The same plan now takes 1.65 s, on a simulated clock. Had the backlog stretched the first turn too, the sum would be about 1.9 s, which leaves the ledgers little. So the 2 s is still tested and not derived.
The second test pinned the old wait, and now pins the new one. The third is unchanged. On real processes, the seven floods of `TestMadeUpPaymentsDelayNobody` passed once each, and the longest refund took 1.2 s.
