# 2658. Records and settings that a thief of a wallet's key wrote or deleted are still believed

- State: open
- Class: B
- Takes: the theft of a wallet's key
- Found by: a review
- Tests: `TestNoRowThatAThiefWroteIsBelievedAfterTheRemedy`

**How it shows.** An outgoing payment of Open Payments that nobody made reads as paid, though it has no receipt. By reading, the thief can also change fees and holders' names, delete records,
and move the places up to which webhooks, bills and a bank's core have followed the ledger, so that they skip payments.

**Cause.** Since [bug 1268](1268-rows-outlive-a-theft.md) all these rows are marked as in doubt, but their readers take no notice: after a restore they are old, and never false.

**A way to fix it,** not tried. Check a doubted payment against the ledger as it is read, take each place back to the time of the theft, and list fees and names for the provider to confirm. Only a backup has what was deleted.
