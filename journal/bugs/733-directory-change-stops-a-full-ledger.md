# 733. Any change of the directory stops a ledger whose disks are full, and a connector loses money

- State: fixed
- Class: A
- Takes: a full disk
- Found by: a tester of the fix of bug 715
- Tests: `TestAReplicaRunsOnWhenItsDiskHasNoRoomForTheDirectory`

**How it showed.** Escrows were held, and another program filled a ledger's disks. Some firm then signed its entry again, and every replica exited. Universal payments were paid downstream and refunded upstream.
It showed in 4 runs of 4 on real processes, and in no release. With no change of the directory the replicas settled everything, in the room that their logs already had.

**Promise broken.** A disk that fills must not strand money ([bug 350](350-full-disk-strands-money.md)).

**Cause.** The attempt to fix [bug 715](715-notary-runs-on-with-a-full-disk.md) stopped a node at a write that it can do without.

**The fix.** That attempt was undone.

**The test.** It fails with the attempt in place.
