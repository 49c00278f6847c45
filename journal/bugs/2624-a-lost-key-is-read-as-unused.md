# 2624. A key that a restore has lost, and a bank's core has posted, is read as `not_found`

- State: fixed
- Class: B
- Takes: a restore by the guide
- Found by: a review
- Tests: `TestALostKeyThatTheCoreHasPostedIsNotReadAsUnused`

**How it shows.** A payroll's row failed before the backup, and was paid at its second try, which the restore lost. The next run says that it failed and cost nothing. `--retry-failed` does not pay it again, but its sender might by hand.

**Cause.** The fix of [2329](2329-payroll-pays-twice-after-restore.md) asks the core about orders, and not about reads.

**The fix.** The read puts the same question to the core. [That page](../marks-in-the-core.md) has the cost.
