# 302. A standby or a restarted connector whose file lacks a pair loses part of a burst

- State: fixed
- Class: A
- Takes: an ordinary fault
- Found by: a tester of the fix of bug 260
- Tests: `TestABurstIsClaimedAtOnceOnAPairThatTheFileLacks`

**How it showed.** The connector was killed, and 4,000 universal payments from A to B were accepted in the last 2 s before one deadline. A was 80 ms away, within its bound. A standby whose file lacked the pair claimed about 3,090 in time. A connector restarted with such a file and no disk claimed 2,279.

**Cause.** Only 32 claims on the word of a ledger with no pair were at another ledger at once, so that a liar could not [fill a link](268-pressing-claims-fill-a-link.md). At that distance this is 200 claims a second, even for true ones.

**The fix.** A claim is proven if the incoming ledger has shown its escrow as held for us, and its signature verifies for that escrow's payment. Proven claims use the ordinary windows. The rest keep the limit of 32, in a queue of their own.

**What it costs.** A standby hashes the terms of each incoming universal escrow, and remembers up to 131,072 for each ledger. A connector does so only for some from before its start. A claim for any more, or one made before the incoming ledger has shown its escrow, still waited among the 32, which was [bug 306](306-burst-shown-late.md). Its fix has replaced this one. A ledger with no pair can now have many claims at another, but only for real escrows that pay us. None of this was measured. No format changed.

**The tests.** Without the fix, the test saw 32 claims for 100 escrows, from a standby and from a connector. With it, all 100 leave at once, and repeats and signatures for another payment keep to 32. The case that first showed it, with real processes, now has all 4,000 claimed by 3.3 s after the deadline, by a standby and after a restart (one run of each).
