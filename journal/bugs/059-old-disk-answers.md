# 59. On an old disk, Open Payments says that a paid bill is unpaid, and a paid payment pending, until it catches up

- State: fixed
- Class: B
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestOpenPaymentsOnAnOldDiskCatchesUpBeforeItAnswers`, `TestAnotherGrantSeesAPaymentThatAnOldDiskLacks`

**How it showed.** A wallet came back on an old disk, and answered 200 with a paid bill as unpaid, or a paid payment as `pending`, until it had caught up.

**Cause.** The handlers read the store at once, while the loops that bring it up to date ran beside them. A payment restored from a grant's act was saved as pending before its outcome was read. A payment that only another grant's acts had was missing altogether.

**The fix.** No request is answered until the history is counted and each pending payment has been looked up (`recallPayments`). One that waits 4 s for that gets 503. A payment restored from an act is saved together with its outcome. Until all grants have been caught up, a list of outgoing payments, or a read of one that the disk lacks, first catches up that account's grants.

**What it costs.** After a start, Open Payments answers nothing while its ledger is down. Speed was not measured.

**The tests.** Both failed without the fix, the second with an empty list, and pass with it.
