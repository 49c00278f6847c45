# 221. In a flood, two faulty notaries of seven can hold up refunds for more than 2 s

- State: open
- Class: E
- Takes: a hostile member
- Found by: a developer of the notaries' log
- Tests: `TestTwoFaultyProposersCannotHoldUpABackloggedLog`

**How it shows.** Every member has a full block waiting, and packets take 1 ms. The two faulty members propose one after the other, and use all their time. An entry waits 2.4 s for the log, in five simulated runs of five. The same plan takes 0.8 s without the backlog. No money is at risk.

**Promise broken.** notary.md: every hop is "refunded within 2 s of its deadline, whatever other customers, other members and f notaries send".

**Cause.** A backlog stretches the wait for a proposal to 750 ms, and for the last prevotes to 150 ms, so that a full block has time to arrive. Anyone can make a backlog, and two faulty members can have three turns before an honest block is decided.

**What was tried.** The plain timeouts were shortened until the bound holds without a backlog ([bug 30](030-hidden-locks.md)). By the same sum, 2 s allows a proposer only some 250 ms in a backlog. But `TestAFullBlockIsGivenTimeToArrive` requires that members which need 600 ms to read a block lose no round, at the very first full block, and a member cannot tell that block from a faulty proposer's delay. Hurrying a proposer only in its second turn is not enough by that sum, and is the mechanism behind [bug 33](033-framed-proposers.md). No such change was made.

**A way to fix it.** Have an honest proposer size its block by how fast the last ones were read, so that no timeout need grow with the backlog.
