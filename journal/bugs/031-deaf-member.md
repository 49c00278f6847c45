# 31. After one lost packet or a restart, a faulty notary that lies for two seconds stops the committee for good

- State: open
- Class: A
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestAMemberThatMissedOneVoteRejoinsItsHeight`

**Seen at ccfae1d** (simulator): "after 10m0s the entry is in the log: false; the honest members are in rounds 7, 7 and 0" in three sub-tests; 5 of 5 runs, under 2 s; three controls pass.

**How it shows.** An honest member of four misses the start of a height. The faulty one votes nil for seven rounds, tells only the other two, and falls silent. The three honest members are then in perfect touch, yet never decide another block. Every escrow stays locked, with no further effort from the attacker.

**Promise broken.** promises.md 4: a verdict exists within a fixed bound, given "2f+1 members in prompt touch". Restarts and partitions are within the assumptions.

**Cause.** CometBFT accepts votes for only two unknown later rounds from each peer name. `Log.feed` (`gossip.go`) knows this, and changes the name with the receiver's round. But a stuck member's round does not change. It spends both places on rounds for which it never gets a quorum, and then refuses every repeat of the votes that would bring it to round 7.

**A way to fix it.** Change the name with time too, say every 300 ms. A liar can then make a member keep two more rounds of votes each time, until the height ends. Tried in a rough trial: passes. Passing on quorums alone only hides the fault: the sub-test "lost relays" still fails.
