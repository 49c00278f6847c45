# 2858. After a restart, a payment whose name was confirmed may wait for the limit on guesses

- State: open
- Class: E
- Family: griefers
- Takes: a restart of the receiver's wallet while a named payment is on its way, and 30 wrong names from its sender before it arrives
- Found by: a review
- Tests: `TestANameConfirmedBeforeARestartDoesNotWaitBehindWrongOnes`

**How it shows.** It is what remains of [2853](2853-a-right-name-waits-behind-wrong-ones.md). The payment holds its money until the sender may guess again, and is refunded if its deadline comes first.

**A fix to try.** The answer could carry a keyed hash of the account and name, for the letter to quote. That needs no memory at the receiver, but the sender must store it.

That adds a field to `Answer` and to the sender's note, and there has been no time for it. A file of confirmed names would not serve a standby.
