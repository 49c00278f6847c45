# 2762. Changes of holder that a thief of a wallet's key wrote, and its deletions, stand after the revocation

- State: open
- Class: B
- Takes: the theft of a wallet's key
- Found by: a review
- Tests: `TestAChangeOfHolderThatAThiefWroteEndsWithTheRemedy`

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

**Why the rest is open.** A change of holder has no safe value: to ignore an honest one shows a former holder's history to the next. It could be checked against the closings in the ledger's history, which was not built, for lack of time.
To notice a deletion needs the ledger to keep and date it, which changes its format. To send the old webhooks again would credit them twice at an endpoint that keeps its IDs for less time than the theft lasted.
