# 2820. A restore after a wallet's key was revoked credits each incoming payment that is put back twice

- State: fixed
- Class: A
- Takes: a restore, and a wallet's key that is lost or stolen
- Found by: an independent trial
- Tests: `TestAPaymentThatIsPutBackAfterItsKeyWasRevokedIsCreditedOnce`, `TestABillIsNotPayableAgainAfterARestoreAndARevokedKey`, `TestAForgeryKeepsItsIDThroughALaterRestore`

**How it showed.** A site was lost, its ledger restored and its wallet's key replaced, all by the guide. One payment of 5,000 left a pooled customer with 10,000. Any account got a second webhook under a new ID, and its history named the connector as the sender.
`relay keys change --stolen 24h` did the same, and so does 4ac16274. A bill that such a payment had paid was payable again once it was confirmed.

**Cause.** The restore lost the payment's record, so the wallet judged its letter afresh. It could no longer open or believe that, and announced a plain transfer, whose ID is the escrow's.

**The fix.** A successor now [recovers the lost key](../lost-letter-keys.md). If a letter still cannot be believed, and a restore may have lost its record, an escrow that executed under our revoked key is the same payment, with no sender.
So is one from a wallet that has been expelled meanwhile, which has no test. It keeps its memo if the letter opens, since any payer may write any memo. If not, the account's open bills stay in doubt for good, as they do when the operator has made up for a payment.

The first version did so at every restore. A thief could then have had a forgery credited as a transfer, and again as a payment after any later restore. A row that dated the revocation could be lost too, so now [the ID never depends on belief](2829-a-forgery-in-the-lost-window.md).

**Cost.** Such a payment cannot be returned.
