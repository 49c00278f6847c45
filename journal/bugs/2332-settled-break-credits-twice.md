# 2332. Settling an `undelivered` break credits a pooled customer again

- State: fixed
- Class: A
- Takes: a restore by the guide
- Found by: an independent trial
- Tests: `TestASettledBreakCreditsAPooledCustomerOnce`, `TestASettledBreakAndItsRepaymentAreAnnouncedAsTheirPayment`

**How it showed.** This is finding F32. The core had credited a payment that a restore lost. Settling its `undelivered` break credited the customer again.

**Cause.** The settlement was a transfer with no name, which the wallet posted as new money.

**The fix.** The transfer's slot has the ID of the payment that it stands for, and the wallet commits it under that payment's ID. So the core credits the customer if and only if it has not yet. If the hop is put back later, neither that nor the repayment to the suspense account is posted again, and the mirror equals the pool throughout.
Posting every settlement to the bank's own account was rejected: a customer who had not been credited would have got nothing.

**Cost.** It needs the ledger's format 4.2, to which a restore switches. Earlier settlements are posted as they were. Histories show the transfer with a memo that names the payment.

**The same mistake in webhooks.** An endpoint was told of the payment, and then of the transfer. The transfer is now announced as the payment, under its ID.
