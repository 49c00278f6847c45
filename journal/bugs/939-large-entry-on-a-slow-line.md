# 939. A restarted replica never catches up if one entry that it lacks takes its line over 3 s

- State: fixed
- Class: D
- Takes: an ordinary fault during a burst of commands, on a slow line between replicas
- Found by: the developer of the fix of bug 935
- Tests: `TestALargeEntryIsCopiedOverASlowLine`, `TestACopyGoesOnFromTheByteThatItHadReached`

**How it showed.** While a follower is down, 300 transfers with long notes come at once, and one entry holds 417 KB of them. On a line of 1,000 kbit/s the follower is not ready five minutes after its restart.
At 1,280 kbit/s it is ready in 28 s. This was seen only in the test's simulated cluster, and is the part of [bug 935](935-copy-on-a-slow-line.md) that its fix leaves.

**Promise broken.** Every node recovers by being started again (P38).

**Cause.** A copy gives each part 3 s, and asks for smaller parts when that is too little. But a stretch of log holds at least one whole entry, and an entry can have 512 KB or more.

**What was tried.** Nothing. A longer wait would also keep the replica longer with a source that hangs, and to send an entry in pieces needs a new message.

**The fix.** [A copy is now a stream of bytes](../copy-by-offset.md), fetched in pieces from 1.5 KB, so it does not matter where entries begin. It fails only if no piece comes for 3 s, and then goes on from the same byte.
