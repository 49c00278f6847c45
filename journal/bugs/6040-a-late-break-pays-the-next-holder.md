# 6040. After a waiver, a payment that a restore had lost is paid to the account's next holder

- State: open
- Class: A
- Takes: a restore, a waiver of the sender's wallet, and a change of holder before that wallet is back
- Found by: a review (K4)
- Tests: `TestABreakDoesNotPayTheHolderThatCameAfterAWaiver`

**How it shows.** This is what [bug 3802](3802-a-break-is-listed-after-the-closing.md) left. In the test a restore loses a payment of 70 to a pooled account, and its connector stays away. The operator waives that connector, its unknown keys and the sender's wallet, and the account changes hands.
That wallet then returns and lists the break. To settle it pays the next holder the 70.

**Cause.** A break names only an account, and the ledger does not remember that the account has been closed since the restore. The waiver ends the wait that kept it from being closed.

**What to try.** Record in the book each account that is closed after a restore, with a command for pooled ones, and pay its late breaks to the provider.
