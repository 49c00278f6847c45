# 204. With one replica restored from a backup and one bad bit on another, a ledger goes on without confirmed transfers that it has set aside

- State: open
- Class: A
- Takes: a rare fault
- Found by: a tester of the fix of bug 16
- Tests: `TestAnOldDiskDoesNotOutvoteALogThatWasSetAside`

**How it shows.** One replica of three is down while the others confirm transfers. One of those comes back from a backup. The other finds a flipped bit in its store, and sets its data aside, with a log that is whole.
All three then say that they are ready, and the transfers are gone. It showed in 3 of 3 runs on real processes. Two disks of three are affected, which is beyond what docs/promises.md assumes, but the data still exists.

**Promise broken.** The brief: "Never lose data that was confirmed as saved."

**Cause.** `Group.misgiving` (replication/past.go) heeds what was set aside only if a majority's disks are empty. An old disk is not empty, and does not have all that was committed.

**A way to fix it.** Not tried yet. To wait whenever a log that was set aside goes furthest would stop a sound ledger after one corrupt disk and a power cut, since that log's tail may never have been committed.
The replicas should wait if what was set aside is *known* to be committed, by its checkpoint or by a commit index kept with the log, and no log that is left reaches it.
