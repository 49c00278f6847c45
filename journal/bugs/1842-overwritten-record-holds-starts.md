# 1842. A change that was never committed keeps a ledger from starting, if its newcomer is gone

- State: fixed
- Class: D
- Takes: a fault
- Found by: the trial of membership
- Tests: `TestARecordThatWasOverwrittenHoldsUpNoStart`

**How it showed.** A leader died with a change in its own log alone, and the newcomer died for good. The old leader then waited for the newcomer for ever. So did the next voter to restart, and the ledger stopped with all three voters up on their own disks.

**Cause.** A survey needs the members of any pending record in any answer, until a later record is committed. Nothing made the next leader write one.

**The fix.** A leader that hears of such a record at its roll call writes its roster again. If every voter restarts before that, the ledger needs the newcomer or a vouch, as it does for any replica that never returns from a power cut.
