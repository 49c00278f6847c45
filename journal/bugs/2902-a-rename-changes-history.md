# 2902. A refunded payment loses its sender and memo when its receiver is renamed

- State: open
- Class: B
- Takes: an account that has changed hands, and a payment that names its receiver
- Found by: an independent trial
- Tests: `TestARefundedPaymentReadsTheSameAfterItsReceiverIsRenamed`

**How it shows.** An account's second holder, Ada Obi, reads a lapsed payment with its sender and memo. After a rename to Ada Okafor, both are empty.
The reverse happens too. A payment whose event and webhook had neither gets both in the provider's history, once the account changes hands again. [An escrow is judged once](../../docs/wallet.md#receiving), so neither should change.

**Cause.** The fix of bug 2854, `withhold` in `receive/named.go`, goes by the holder and the name at the time of each read.

**A fix to try.** Keep the cursor of each change of name, and judge a payment by the name of its time.
