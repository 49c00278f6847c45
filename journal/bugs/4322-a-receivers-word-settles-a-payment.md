# 4322. A receiver's word has the sending hub told that a refunded payment is settled

- State: fixed
- Class: B
- Takes: a hostile member
- Found by: an independent trial
- Tests: `TestAReceiversWordSettlesNothing`

**How it showed.** The receiver's wallet declines a payment as `already_posted`. Every hop is refunded, and the sending hub hears `ACSC` and debits its customer. No ledger need ever have been restored.

**Cause.** The gateway takes that reason to show that the other bank has credited the payment, and that restores have lost it. But it is only the other firm's word.

**The fix.** The payment is rejected, with that reason in words. Only the ledger's commit settles one.
