# 34. Two faulty notaries of seven spoil every honest round with one late lock, and verdicts miss the 2 s bound

- State: fixed
- Class: E
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestALateLockDoesNotSpoilEveryHonestRound`, `TestPlanner`

**How it showed.** Packets take 1 ms. The faulty members have one honest member lock on their empty block just after the rest have left the round. Every honest round then fails until that member proposes the block again. `TestPlanner` knows no attack, and searches for delays. Its plans were not traced, and may need the whole family's fix. The promise was in notary.md: "refunded within 2 s". Its formula counts only faulty proposers' rounds as failed, and it reports 1.0 s for withheld blocks where d is 1 ms.

**Cause.** CometBFT v0.38 has a locked member prevote only its lock. The others adopt that block for their own proposals only if its quorum of prevotes comes while they are still in that round. A faulty proposer can have one member lock just after the rest have left.

**The fix.** A member that proposes next looks for the latest quorum of prevotes of the height, fetches its block from f+1 of the members that precommitted it, and proposes that (`seekMissed`, `favourFound`). Safety does not depend on what is proposed. A faulty turn can now spoil one honest round, which the [bound](../../docs/notary.md#from-deadline-to-verdict) counts; see [bug 30](030-hidden-locks.md). In a backlog the wait could still pass 2 s, for another reason: that was [bug 221](221-backlog-stretches-faulty-turns.md).

**What it costs.** Up to f+1 more copies of a block, in a height whose rounds fail. The log reaches into one more private field of CometBFT's, the function that proposes.

**The tests.** Without the fix the entry waited 3.53 s, and with it 190 ms; five runs of five. That script is timed to the old 5 ms wait for precommits, and also passes if only this part is removed. With this part alone removed (`bugs/missed-lock.patch`), the adversary's timed phase reported spoiled rounds in 5 of 150 schedules. `TestPlanner` shares its faulty members with that phase now, knows the new timeouts, and is held to the derived bound, which is stricter than its 2 s.
