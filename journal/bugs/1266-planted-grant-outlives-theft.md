# 1266. A thief of a wallet's key can plant a grant or a payment that spends after the theft has been dealt with

- State: fixed
- Class: A
- Takes: the theft of a wallet's key, with Open Payments on
- Found by: the attack on rows
- Tests: `TestNoGrantThatAThiefPlantedSpendsAfterTheRemedy`, `TestNoPaymentThatAThiefPlantedIsSentAfterTheRemedy`

**How it showed.** The key opens the rows, so its thief can write any. In a test, a grant that no index listed outlived the change of token, was shown to nobody, and spent. One with no account could spend from every account.
A pending payment that was dated three hours ahead was sent three hours later. This was not shown on separate processes.

**Cause.** A change of token ended the grants that an index named. Nothing checked that a grant which spends is of the paying account.

**The fix.** A change of token reads every grant, and deletes those that the wallet could not have written. It puts pending payments in doubt, so one whose order has not been placed fails. A grant spends only from the account that consented to it.
The guide now has the token changed after the revocation too. [Bug 1268](1268-rows-outlive-a-theft.md) is the rest.
