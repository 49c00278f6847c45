# 2762. Holders' names that a thief of a wallet's key changed stay as the thief left them

- State: open
- Class: B
- Takes: the theft of a wallet's key
- Found by: a review
- Tests: `TestANameThatAThiefSetEndsWithTheRemedy`

**How it shows.** This is what remains of [bug 2658](2658-a-thiefs-records-are-believed.md). A sender's check of a name is answered from the thief's row. By reading, changes of holder stand too, records that were deleted stay so, and webhooks that were written off during the theft are not sent.

**Cause.** These rows are the only copy of what they say.

**What is fixed.** Customers were also charged the thief's fee. Now no fee from before the revocation is charged until the provider confirms `fees`, or sets one (`TestAFeeThatAThiefSetEndsWithTheRemedy`).
Payments carry on meanwhile. That costs the provider its fees for that time: after a theft, a lost key file, any later restore, and once at the upgrade of a wallet that has had either.

**Why the rest is open.** A fee has a value that is safe for every customer, which is none. A name has not: without it, every order that names its receiver is refused until the provider confirms, and such a halt was undone in [bug 2486](2486-a-thiefs-auto-accept-stands.md).
To doubt only what changed needs the ledger to date each row and each deletion, which changes its format. Neither was built, for lack of time.
To send the old webhooks again would credit them twice at an endpoint that keeps its IDs for less time than the theft lasted.
