# 238. One bad bit in a table's filter hangs a starting replica for minutes, and a kill starts it over

- State: fixed
- Class: D
- Takes: an ordinary fault
- Found by: a tester of the core
- Tests: `TestAReplicaComesBackFromOneBadBit`, `TestAStoreThatHasFailedIsReadNoMore`, `TestCorruptionIsRememberedThoughTheReplicaIsKilledBeforeItCloses`

**How it showed.** A bit flipped in the filter of a stopped replica's slot index. Started again, it logged nothing, answered nobody and ignored SIGTERM for over four minutes. If it was killed, it did the same at the next start.

**Cause.** At each failed checksum Pebble searches the block for the flipped bit. The store went on reading after its first failure, once for each transfer in the log, and the replica looked at the error only after applying them all. The mark that has the next start set the data aside was written only on closing.

**The fix.** A store that has failed reads no more from its disk, and the replica applies no further entry. The job that stops the replica writes the mark.

**What it costs.** A check before each read. Speed was not measured.

**The tests.** The subtest `filter` is the case that showed the bug, on real nodes. Without the fix: "after 1 starts and 1m3s it is not back". With it, it passes in 14 s. The other two are deterministic, and fail without the fix.
