# 3030. A log that was set aside long ago stands for one that is lost

- State: fixed
- Class: A
- Takes: a replica that once mended a corrupt store, and later loses `replica` but keeps `replica.corrupt`; a second lost disk; a third replica that lags
- Found by: a review
- Tests: `TestALogThatWasSetAsideLongAgoDoesNotStandForOneThatIsLost`, `TestASecondLogThatIsSetAsideStandsForItsReplica`

**How it showed.** In a test, the three went on from the lagging disk, without three confirmed transfers. Only a wallet that had seen those stopped them. With no old folder they wait for a restore.

**Cause.** An empty disk counted as having its own log if anything was set aside beside it, however old. So did one that had set aside a copy which it never finished.

**The fix.** A replica that has caught up leaves the file `aside-outdated` beside such folders, and they no longer count. When it sets aside a log with which it took part, it names that folder in the file ([3086](3086-an-outdated-folder-counts-again.md)).

**Not chosen.** A mark inside each folder would write to what is damaged, and would come along when the operator puts it back.

**Cost.** A listing of the data folder at each save of the superblock.
