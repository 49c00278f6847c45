# 237. One bad bit at the end of a replica's manifest makes it panic at every start

- State: fixed
- Class: D
- Takes: an ordinary fault
- Found by: a tester of the core
- Tests: `TestAReplicaComesBackFromOneBadBit`

**How it showed.** A bit flipped in the last record of a stopped replica's `MANIFEST`. It rejoined, and then ended with `panic: pebble: invariant violation`. So did each later start, until somebody deleted its folder.

**Cause.** Pebble took the damaged record for a torn tail. That record alone held the last sequence number, so the store looked empty, and the copy from a peer wrote the same keys under the same numbers.

**The fix.** It needed none of its own. The manifest's [witness](../../docs/ledger.md#on-disk), which came with the fixes for bugs 14 to 17, finds the damage before the store is opened, and the replica copies afresh.

**What it costs.** Nothing more.

**The tests.** The subtest `manifest` is the case that showed the bug, on real nodes. Its finder saw it fail at c5fd3e7. It passed in both runs since the witness, one before and one after the fix for bug 238.
