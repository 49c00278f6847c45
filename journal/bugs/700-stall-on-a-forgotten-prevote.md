# 700. A notary that loses its disk in the middle of a height stalls on its own old prevote

- State: fixed
- Class: A
- Takes: a rare fault
- Found by: a tester of the notaries
- Tests: `TestAMemberGoesOnFromVotesThatItHasForgotten`, `TestAMemberDoesNotContradictVotesThatItIsRemindedOf`

**How it showed.** One of four notaries was down. Another was killed under load, and started with an empty disk. It copied every block and never became ready.
The committee decided nothing more, so its escrows stayed locked, until that member was restarted again or the fourth came back.
With the notaries 30 ms apart, it showed in 3 runs of 3 on real processes, by the second wipe. The last release has it too.

**Cause.** The others repeat the votes of a stalled height, and so gave the member its own prevote from before the wipe. It then held a quorum of prevotes before it reached that step.
CometBFT looks for that quorum only as it adds a prevote in the step, and the member's new one was a duplicate or a conflict, so it was not added. No timeout runs there, and the others needed its precommit. An old disk does the same.

**The fix.** Before it signs a vote, a member looks among the votes that it holds for one of its own at that step.

- If that is a prevote, and there is a quorum, it starts the timeout that leads to the precommit. The timeout is 600 ms longer than usual, so that the others can first repeat any precommit that it has forgotten.
- If the old vote differs from the new, it signs nothing, and the old one stands. Before, it signed both.

Precommits count in any step, and the wait for a proposal always has a timeout, so neither stalls in this way.

**What it costs.** That one round takes some 650 ms longer, if it needs the member. The log reaches one more of CometBFT's private fields, its timer. No format changes.

**What it does not cover.** A member cannot keep to a forgotten vote that nobody has repeated to it in time, and it does not get its lock back. It may also make a second proposal for a round.
That is why it [counts among the f faulty members](../../docs/notary.md) until it has caught up.

**The tests.** The first stops each of three members at each vote of two rounds, as the proposer or not, and brings it back on an empty or an old disk. Without the fix, 9 of its 24 cases stalled.
The second fails without the fix, because the member prevotes nil after it has been shown its prevote for a block.
The case that first showed it was rerun twice on real processes, and held for all 20 wipes. The build before the fix stalled at the second.
Three runs that replace the disks in turn, beside a member that is expelled or has a new key, held too.
