# 353. A replica whose disk fills during a large checkpoint hangs in silence, instead of stopping with the error

- State: fixed
- Class: D
- Takes: an ordinary fault
- Found by: a developer of the ledger
- Tests: `TestAStoreWhoseDiskFillsDuringALargeCheckpointCanBeClosed`

**How it showed.** While [bug 350](350-full-disk-strands-money.md) was being reproduced on file systems of 48 MB, all three replicas stopped answering. None logged an error, and none had exited a minute later.
Another program can still fill a replica's disk, so that bug's fix does not hide this one.

**Cause.** A large checkpoint waits inside Pebble for a flush, and holds a lock meanwhile. Pebble repeats a failed flush for ever. The replica gave up on the checkpoint, but then closed its store, which needs that lock.

**The fix.** A store that fails in the background during a write is not closed, since the process is about to end. Any other is closed only once its last write has returned.

**What it costs.** Nothing.

**The tests.** Without the fix the store had not closed after 20 s. With it the test passed 30 runs of 30 under the race detector. On real processes, with the floor of free space switched off, the replicas whose disks filled exited with "no space left on device".
