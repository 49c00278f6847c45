# 1241. A key whose payment waits for a lost deposit is called failed, or pays again

- State: fixed
- Class: A
- Takes: a restore that loses a deposit
- Found by: a tester of reconciling, before its release
- Tests: `TestAPaymentThatWaitsForALostDepositIsNotCalledFailed`, `TestAKeyWhosePaymentIsBlockedDoesNotPayAgain`

**How it shows.** The first hop was a blocked break, so its slot was empty when the ledger opened. A read said `not_found`, and a repeat was refused, or paid the receiver again by a cheaper route.

**Cause.** Only the gate kept the slot. The model has no amounts, and the seeds' customers were never short.

**The fix.** A key with a blocked break fills no slot, and is read as `unavailable`, until the break is mended or closed.
