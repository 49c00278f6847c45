# 2762. Changes of holder that a thief of a wallet's key wrote, and its deletions, stand after the revocation

- State: fixed
- Class: B
- Takes: the theft of a wallet's key
- Found by: a review
- Tests: `TestAChangeOfHolderThatAThiefWroteEndsWithTheRemedy`, `TestTheHoldersAreRebuiltFromTheAuditLogAfterATheft`, `TestAPooledHolderIsRebuiltAfterATheft`, `TestHoldersAreListedAsSuspendedWhileTheAuditLogIsOutOfReach`

**How it shows.** This is what remains of [bug 2658](2658-a-thiefs-records-are-believed.md). The thief writes that an account has changed hands, and its holder's bill is then "not found", even after all is confirmed.
By reading, records that were deleted stay so, and webhooks that were written off during the theft are not sent.

**Cause.** These rows are the only copy of what they say.

**What is fixed.** Two kinds of row misdirected money, and now wait for the provider's word.

| The thief's row | Until the provider confirms | Test |
|---|---|---|
| A fee, which customers were charged | `fees`: none is charged, and payments carry on. | `TestAFeeThatAThiefSetEndsWithTheRemedy` |
| A holder's name, which senders were told was a match | `names`: a name from before the revocation gives `no_name`, so an order that names its receiver is refused. | `TestANameThatAThiefSetEndsWithTheRemedy` |

The account itself still shows its stored name, since that is what the provider must check. The test first asked for that to be empty, and now asks what a sender is told. A name from a bank's core is not in doubt.

**Cost.** Those confirmations after a theft or a lost key file, and once at the upgrade of a wallet that has had either. Fees also need one after any later restore. Names do not, because their confirmation holds the theft's own secret name.

**The fix for holders.** A change of holder has no safe value: to ignore an honest one shows a former holder's history to the next. So after a theft the wallet [rebuilds those rows](../kinds-of-rows.md) from the closings and reopenings in the audit log, from which a thief can take nothing. Until that has ended, `relay suspended` lists `holders`.

Other deletions, and the webhooks that a thief wrote off, are [open bug 3560](3560-a-thiefs-deletions.md).
