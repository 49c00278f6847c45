# 938. A replica that has copied over a slow line is sent the same entries again, many times

- State: fixed
- Class: E
- Takes: an ordinary fault, on a slow line between replicas
- Found by: the developer of the fix of bug 935
- Tests: `TestAReplicaOnASlowLineIsNotSentItsCopyAgain`, `TestAReplicaCatchesUpOverASlowLine`, `TestAReplicaCatchesUpOverAShapedLine`

**How it showed.** In the test a follower on a line of 1 Mbit/s has copied all that it lacks 9 s after its restart, and is ready only after 34 s.
With real processes, 600 missed payments took 49 to 61 s at that rate. At 300 kbit/s the replica was back in Raft but not ready after 150 s. The ledger did go on paying when its leader was then stopped.

**Promise broken.** A node recovers by being started again (P38). It does, but takes several times as long as its line needs.

**Cause.** The leader's heartbeats queue behind the last part of the copy, and the follower answers them all at once when it rejoins. Raft is still probing that follower at its old position,
and sends a probe for each answer, with up to 512 KB of entries. In the test that is six of 489 KB. The follower hears of no commit until they have passed.

**What was tried.** Nothing. A probe needs no entries, or could be sent once for each heartbeat's interval, but either changes the path of every failover.

**The fix.** A probe that would have over 16 KB of entries goes without them, and a follower whose log ends in its leader's term acknowledges all of it. So [nothing that was copied is sent again](../copy-by-offset.md).
