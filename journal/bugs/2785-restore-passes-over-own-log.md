# 2785. A restore passes over the replica's own log if its store is gone, or its folder was set aside

- State: fixed
- Class: A
- Takes: a restore, and a disk fault
- Found by: an independent trial
- Tests: `TestARestoreDoesNotPassOverItsOwnLogForWantOfAStore`, `TestARestoreDoesNotPassOverALongerLogThatWasSetAside`

**How it showed.** The replica's folder had lost `state`, and its log was whole. A restore called it unusable, took an old backup, kept 2 of 22 changes, and exited with 0.
A search for the same mistake found that it never looked at `replica.corrupt` either, though it moved that folder away.

**Cause.** Only a folder named `replica` that had a store counted as the replica's own copy.

**The fix.** A folder with a store or a log is a copy. A log that begins at genesis is replayed, and the trial's case now keeps all 22 changes. Any other does not open, so the restore names it and changes nothing.
With no store to say which settings the log was written under, the superblock does.

A folder that was set aside is a copy too, if its log goes further than any other. So is one whose log is cut short, unless the replica has caught up since.
To count every such folder would have let one from months ago stop each restore.

**Cost.** An operator may have to move such a folder away before a restore goes through.
