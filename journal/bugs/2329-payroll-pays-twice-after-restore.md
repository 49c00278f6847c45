# 2329. A payroll between pooled customers calls posted rows failed, and `--retry-failed` pays them again

- State: fixed
- Class: A
- Takes: a restore by the guide
- Found by: an independent trial
- Tests: `TestAnOrderThatWasHeldInTheBackupAndThenPostedIsNotCalledUnpaid`, `TestALostOrderHasNoFinalAnswerWhileTheCoreIsSilent`

**How it showed.** This is finding F29. After a restore, a payroll between pooled customers said that 58 rows had failed and cost nothing, though the core had posted both ends of each. `--retry-failed` paid them again. So it did for rows that were repeated while the core was silent.

**Cause.** Only a reserve asked the core. An order that the backup had under way was ended without one, and a reserve that got no answer ended its order as `unavailable`.

**The fix.** On a restored ledger, the wallet asks the core before it voids or attempts any order with a pooled end. If the core has posted it, the order ends as `already_debited` or `already_posted`. While the core is silent, an order that was taken stays `pending`, and a new one gets an error that leaves its key free. A second attempt at an order from the backup is covered too: it would have been credited again.

**Cost.** See [What a restored wallet asks its core](../marks-in-the-core.md). No format changes.
