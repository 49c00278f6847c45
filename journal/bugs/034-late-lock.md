# 34. Two faulty notaries of seven spoil every honest round with one late lock, and verdicts miss the 2 s bound

- State: open
- Class: E
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestALateLockDoesNotSpoilEveryHonestRound`, `TestPlanner`

**Seen at ccfae1d** (simulator): "the entry waited 3.53s for the log", 5 of 5 runs, 0.1 s, the control takes 320 ms; TestPlanner: "7 members: the longest wait in 323 plans was 4s", 4 of 4 runs (1 or 2 of its 8 searches), 30 s on four cores.

**How it shows.** Packets take 1 ms. The faulty members have one honest member lock on their empty block just after the rest have left the round. Every honest round then fails until that member proposes the block again. `TestPlanner` knows no attack, and searches for delays. Its plans were not traced, and may need the whole family's fix.

**Promise broken.** notary.md: "refunded within 2 s". Its formula counts only faulty proposers' rounds as failed, and it reports 1.0 s for withheld blocks where d is 1 ms.

**Cause.** CometBFT v0.38 has a locked member prevote only its lock. The others adopt that block for their own proposals only if its quorum of prevotes comes while they are still in that round (`addVote`). `precommitTimeout` is 5 ms, so it need not, even if quorums are passed on.

**A way to fix it.** On learning of an earlier round's quorum, fetch its block and propose that. Safety does not depend on what is proposed. Tried in a rough trial (`seekMissed`, `favourMissed`): 680 ms, and `TestPlanner` passes. Or else allow n failed rounds a height in the bound.
