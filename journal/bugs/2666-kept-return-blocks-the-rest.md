# 2666. A return that ends a backup blocks the next return after a restore

- State: fixed
- Class: B
- Takes: a restore from a backup whose last entry is a partial return
- Found by: an independent trial
- Tests: `TestALostWindowBeginsJustAfterTheLastChangeThatIsKept`, `TestAReturnThatEndsABackupDoesNotBlockTheNext`

**How it showed.** The restore lost nothing, and the next return was refused as `already_posted`. No release had this bug.

**Cause.** [Marks](../marks-in-the-core.md) had only a time, and the lost window began with the backup's last millisecond, which was the kept return's own.

**The fix.** Within that millisecond, marks go by cursor. To begin a millisecond later would miss a lost return, and a finer time would not do, since a ledger's time may stand still. A payment that the sweep posts has no cursor, and counts as lost if it is in that millisecond.

**Cost.** Six more marks for each such payment, and up to 93 more calls in an inquest for each restore.
