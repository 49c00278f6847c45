# 2762. Fees and names that a thief of a wallet's key changed stay as the thief left them

- State: open
- Class: B
- Takes: the theft of a wallet's key
- Found by: a review
- Tests: `TestAFeeThatAThiefSetEndsWithTheRemedy`

**How it shows.** This is what remains of [bug 2658](2658-a-thiefs-records-are-believed.md). Customers are charged the thief's fee, which goes to the provider. By reading, the same holds for holders' names and changes of holder, records that were deleted stay so, and webhooks that were written off during the theft are not sent.

**Cause.** These rows are the only copy of what they say.

**Why it is open.** No fix was built. To doubt them all stops every order until the provider confirms, which is what was undone in [bug 2486](2486-a-thiefs-auto-accept-stands.md). To doubt only those that changed needs the ledger to date each row and each deletion, which changes its format.
To send the old webhooks again would credit them twice at an endpoint that keeps its IDs for less time than the theft lasted.
