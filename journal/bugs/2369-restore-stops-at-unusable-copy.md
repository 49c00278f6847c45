# 2369. One empty or corrupt copy fails a whole restore

- State: fixed
- Class: E
- Takes: a restore by the guide
- Found by: an independent trial
- Tests: `TestARestorePassesOverCopiesThatAreDamagedOrEmpty`, `TestARestoreRefusesWhatItCannotUseAndChangesNothing`

**How it showed.** This is finding F69, on the unchanged programs of 4ac16274. An operator named every copy, as the guide says. One had an empty log, or was marked corrupt, and the whole restore failed.

**Cause.** Any fault of a named copy ended the command, and any fault of the replica's own was passed over.

**The fix.** The kind of fault decides. A copy that is damaged or empty is passed over, and printed as unusable. One that the disk will not read ends the command, since it may have the longest log. So does a named folder that is no copy, or is another ledger's, since that is a slip.
