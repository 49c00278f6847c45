# 3663. A payroll sends a row again whose receiver the suspense account may have paid

- State: fixed
- Class: A
- Takes: a restore that leaves a paid universal row in doubt, and `--retry-failed`
- Found by: an independent trial
- Tests: `TestARowThatARestoreLeftInDoubtIsNotSentAgain`, `TestARowThatWasDeclinedAndThenPaidIsPaidAfterARestore`

**How it showed.** A row was paid, and both its ledgers were restored. The receiver's operator paid it from the suspense account, and the sender's dismissed it, each by the guide. The next run said that the row had failed and cost nothing, and advised `--retry-failed`, which pays the receiver again.

**Cause.** A payroll took `lost_in_restore` for a refund that surely left the receiver unpaid. That was true until an operator could pay a hop in doubt.

**The fix.** Such a row counts among those that may have been paid all the same, as a `stalled` one does. The search for a row's last try goes on past it, since a try that had failed comes back with that code too.
