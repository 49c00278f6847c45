# 33. One faulty notary has honest proposers suspected, and then holds up every verdict for 31 s

- State: open
- Class: E
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestAFaultyMemberCannotHaveHonestProposersHurried`

**Seen at ccfae1d** (simulator): "the entry waited 31.24s, while the faulty member made 76 empty blocks"; 5 of 5 runs, 1.6 s; controls take 20 to 30 ms.

**How it shows.** While the log is idle, the faulty member of four wakes one honest member. That one waits in vain for a proposer that has no reason to propose, and suspects it. After eight such cycles, under a minute, each honest proposer is given only 5 ms by somebody. The faulty member stops voting, and every honest round fails. The test's delay, which stands for a message and a sync, is 6 or 8 ms.

**Promise broken.** notary.md: "refunded within 2 s ... whatever ... f notaries send", with "d and s of a few milliseconds".

**Cause.** `Log.feed` (`gossip.go`) starts a height on any member's message, and tells nobody. `engine.stepped` takes the proposer's silence for its own fault. `suspects.heard` then keeps the suspicion for up to 32 s, however much is heard from the suspect.

**A way to fix it.** A member that begins a height tells its proposer. Tried in a rough trial: passes. Other ways to frame a proposer may exist. It is safer also to end suspicion whenever the suspect is heard, since the bound does not rely on it; `TestALiarCannotWinBackItsTimeoutForEveryTurn` must then go.
