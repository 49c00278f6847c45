# 979. A copy stops for good if a large entry and the small ones before it take the line over 3 s

- State: fixed
- Class: D
- Takes: an ordinary fault and a burst of commands, on a slow line between replicas
- Found by: a tester of the fix of bug 970
- Tests: `TestALargeEntryIsNotHeldBackByTheRestOfItsStretch`, `TestAReplicaCatchesUpOverAShapedLine`

**How it showed.** A follower misses about 200 payments made one by one, and then a batch of 80. Its line of about 150 kbit/s carries the largest entry in 2.5 s, and the whole log in 17 s.
In five of seven runs with real processes its log stopped growing some 10 KB short of that entry, and it was not ready after two minutes. When a second replica then stops, so does the ledger.
Before the fix of [bug 970](970-parts-double-and-halve-for-ever.md) three of six runs did so, and not the same ones: it depends on where a stretch begins. Before that of bug 935 nothing was copied on such a line.

**Promise broken.** Every node recovers by being started again (P38).

**Cause.** The smallest stretch is up to 16 KB and one more entry (`Log.After`). If that takes over 3 s, the copy asks for the same stretch for ever.
Unlike in [bug 939](939-large-entry-on-a-slow-line.md), no entry is too large by itself.

**What was tried.** A change of three lines had `lend` send an entry that overshoots its stretch alone. Then none of 36 simulated copies stuck, against 12, and neither of two real ones.
It was not attacked or run through the package's tests, and is not in the tree.

**The fix.** [A copy is now a stream of bytes](../copy-by-offset.md), fetched in pieces from 1.5 KB, so it does not matter where entries begin. It fails only if no piece comes for 3 s, and then goes on from the same byte.
