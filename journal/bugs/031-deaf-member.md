# 31. After one lost packet or a restart, a faulty notary that lies for two seconds stops the committee for good

- State: fixed
- Class: A
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestAMemberThatMissedOneVoteRejoinsItsHeight`

**How it showed.** An honest member of four misses the start of a height. The faulty one votes nil for seven rounds, tells only the other two, and falls silent. The three honest members are then in perfect touch, yet never decide another block. Every escrow stays locked, with no further effort from the attacker. The promise was in promises.md 4: a verdict exists within a fixed bound, given "2f+1 members in prompt touch". Restarts and partitions are within the assumptions.

**Cause.** CometBFT accepts votes for only two unknown later rounds from each peer's name. `Log.feed` changed the names with the receiver's round, but a stuck member's round does not change. It spent both places on rounds for which it never got a quorum, and then refused every repeat of the votes that would have brought it to round 7.

**The fix.** The names also change each time that the member repeats its votes, which a stuck one does every 300 ms.

**What it costs.** While a height is stalled, a liar can make a member keep two more rounds of votes every 300 ms. They are freed when the height ends.

**The tests.** Without the fix, three sub-tests ended with "after 10m0s the entry is in the log: false". With it the entry is in the log within 0.2 s, or 4.3 s where packets are lost for the first 3 s; five runs of five. The test fails again if only this part is removed (`bugs/deaf-member.patch`), and the adversary then reported no progress in 3 of 80 schedules.
