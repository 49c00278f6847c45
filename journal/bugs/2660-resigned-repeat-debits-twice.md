# 2660. After a restore, a repeat that is signed anew debits a pooled customer twice

- State: fixed
- Class: A
- Takes: a lost answer, and a restore by the guide
- Found by: an independent trial
- Tests: `TestARepeatOfAPaymentThatOnlyABanksCoreHasKeptIsNotDebited`

**How it showed.** A pooled customer paid 1,000, with no quote, to a shop whose account is on the same ledger. A restore lost the payment. The repeat was paid, so the core debited 2,000 and the shop had 1,000.

**Cause.** The wallet asked the core only about the repeat's own ID, which differs with each signature. The fix of [2657](2657-each-signature-is-a-new-payment.md) had wrongly taken the case for safe, since a pooled account's old bills take nothing. That covers only a pooled receiver.

**The fix.** Such a payment leaves [marks in the core](../marks-in-the-core.md), made of its sender, its time and its likeness, which is the digest of what it asks for. A like request for a bill from before a restore gets `possible_repeat` if a mark falls in a lost window.
A mark with no time would be one call in place of sixteen, but would also refuse the next instalment after one that the backup has.

**Cost.** Sixteen more calls in the request that commits such a payment. After a restore, one more request to the core for each payment with no quote from a pooled account to an older bill.
The core cannot say how many like payments were lost, so reading one does not end the refusal, and another needs other `metadata`.
