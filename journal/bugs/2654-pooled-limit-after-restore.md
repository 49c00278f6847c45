# 2654. A lost payment between a bank's own customers counts against neither its grant nor its bill

- State: fixed
- Class: A
- Takes: a restore, at a bank with pooled accounts
- Found by: an independent trial
- Tests: `TestAPaymentThatOnlyABanksCoreHasKeptIsNotMadeAgain`

**How it showed.** The payment stayed posted in the core, but read as 404. Its grant for 1,000 spent 2,000, and its bill for 1,000 brought 2,000.

**Cause.** Such a payment has no hop elsewhere, so nothing puts it back, and only what was put back was counted.

**The fix.** The core is asked about a payment with no row, which then reads as 410 `already_paid`. An order that the core refuses as already posted is shown as paid, and no longer as failed.
The core cannot be asked for a list, so nothing can say what a pooled account's grants and bills have had. Its grants count as used up for the period of the restore, and its open bills stay in doubt.

**Cost.** After a restore, pooled customers must give new consent for each limit, or wait for its next period, and must make their open bills again. [Marks in the core](../limits-after-a-restore.md) would spare most of them, and were not built.
