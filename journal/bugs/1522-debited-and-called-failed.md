# 1522. After a restore, a payment that the bank's core has posted is called failed, and a payroll pays it again

- State: fixed
- Class: A
- Takes: a payment between two pooled customers in a restore's lost window
- Found by: a tester
- Tests: `TestAPayrollWithinOneBankIsNotPaidAgainAfterARestore`, `TestARowThatWasPaidAtItsSecondTryIsNotCalledFailedAfterARestore`

**Cause.** The ledger lost the payment for good, and the core had both its ends. A repeat ended as `refused` with `key_reused`. A payroll said that the row had cost nothing and advised `--retry-failed`, which debited and credited it again.

**The fix.** Such an order is refused as `already_debited`, in words that say so. A payroll never sends that row again, and counts it apart from those that failed, as it now does a universal payment that stalled.

**A second case,** which a review of the fix found. If the row had been paid at its second try, the core refused the first as `key_reused`, and the run said that the row had failed and cost nothing. That refusal now leaves the row in doubt too.
