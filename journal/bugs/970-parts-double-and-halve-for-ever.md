# 970. A copy over a slow line can start again for ever, though every entry crosses it in time

- State: fixed
- Class: D
- Takes: an ordinary fault and a burst of commands, on a slow line between replicas
- Found by: a tester of the fix of bug 935
- Tests: `TestSmallEntriesDoNotKeepALargerOneFromBeingCopied`

**How it shows.** A follower misses 200 payments made one by one, and then one batch of 300. Its line of 507 kbit/s carries the largest entry in 2.5 s, and the whole log in 10 s.
Its log stops growing after 30 s, and it is not ready after 90 s. When a second replica then stops, so does the ledger.
Runs at 161, 221 and 544 kbit/s did the same, the last for 245 s. With the batch alone it was ready in 42 s, and with no entry of over 1.2 s in 84 s. The last release copies nothing at all on such a line.

**Promise broken.** Every node recovers by being started again (P38).

**Cause.** A stretch of log may exceed its size by a whole entry (`Log.After`). Small entries come promptly, so `awaited` doubles the size, and the stretch that ends with a large entry takes over 3 s.
That halves the size, but the copy starts again from the last entry applied (`startCopy`), not from where it had got to. So the same small entries double the size again, and the same stretch fails.
Unlike in [bug 939](939-large-entry-on-a-slow-line.md), no entry is too large by itself.

**Fix.** When a part does not come, the replica notes how far it had got with that source. Its next copy from there goes on from that entry, if its own log still has it, so the halving applies to the stretch that failed.
The source checks that it has the entry too, as for any stretch. The note is used once, so a refusal sends the next copy back to the last entry applied. The test fails without the fix. With real processes, the case above at 538 kbit/s was ready in 39 s (one run).

**What remains.** A stretch can still exceed its size by an entry, so the limit of bug 939 is an entry and up to 16 KB before it. A snapshot still starts again from its first part.
