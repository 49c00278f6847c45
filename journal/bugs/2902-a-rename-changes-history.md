# 2902. A refunded payment loses its sender and memo when its receiver is renamed

- State: fixed
- Class: B
- Takes: an account that has changed hands, and a payment that names its receiver
- Found by: an independent trial
- Tests: `TestARefundedPaymentReadsTheSameAfterItsReceiverIsRenamed`, `TestAWithheldLetterStaysSoWhenTheAccountChangesHandsAgain`

**How it showed.** An account's second holder, Ada Obi, reads a lapsed payment with its sender and memo. After a rename to Ada Okafor, both are empty.
The reverse happens too. A payment whose event and webhook had neither gets both in the provider's history, once the account changes hands again. [An escrow is judged once](../../docs/wallet.md#receiving), so neither should change.

**Cause.** The fix of bug 2854, `withhold` in `receive/named.go`, went by the holder and the name at the time of each read.

**The fix.** That is judged once, when the payment's record is written, and the record keeps the answer. Events and history both read it there.

**Not chosen.** To keep each name with its cursor would keep former names for good, and a payment could settle between the reading of that cursor and its saving.

**Cost.** The record of a payment for another holder has version 2, which an earlier release does without. Other records are unchanged. A payment that an earlier release recorded reads as that release showed it.
