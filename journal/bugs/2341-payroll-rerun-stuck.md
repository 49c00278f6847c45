# 2341. A pooled payroll that is run again leaves rows unpaid, calls them possibly paid, and never retries them

- State: fixed
- Class: B
- Takes: a killed wallet
- Found by: an independent trial
- Tests: `TestAPayrollGoesOnPastAReservationThatADeadWalletLeft`, `TestARowThatWasPaidAtItsSecondTryIsNotCalledFailedAfterARestore`

**How it showed.** This is finding F41. A pooled payroll was run again just after its wallet had been killed. Up to 64 rows ended as `key_reused`, were said to be perhaps paid, and were never sent again.

**Cause.** The dead wallet had left reservations, and each run gives a row a new deadline, so the core refused the key. The payroll took that refusal for a sign that a restore had lost a later try which paid.

**The fix.** It finds out. A row whose key is refused so goes on to its next key in the same run. The core then refuses that one as `already_debited` if it paid, and otherwise the row is paid.

**Cost.** The row uses one of its five tries. The old reservation holds its money until the wallet's sweep ends it, in 5 to 10 s.
