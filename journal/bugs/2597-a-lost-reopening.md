# 2597. Holders' histories are not told apart where a restore has lost a reopening

- State: fixed
- Class: B
- Takes: a restore that loses a reopening
- Found by: a review
- Tests: `TestARestoreThatLosesAReopeningKeepsTheHoldersApart`

**How it showed.** This is what remained of bugs 2320 and 2321. A restore lost a reopening, and reconciling put the new holder's payments back. Once the provider had repeated the closing and the reopening, the new holder's history lacked those payments, and it could not return the ones that it had received.

**Cause.** Histories were told apart by one cursor. A payment that is put back gets a new cursor, before the reopening can be repeated.

**The fix.** The provider repeats the reopening with `theirs`, the IDs of the new holder's entries. Each gets a row that makes it that holder's. The account is not emptied, so each payment is charged once. This is allowed only during the halt, and once no payment of the account can still come back.

**Why the provider must say.** An incoming payment just before the lost closing, and one just after the lost reopening, leave every node with the same state. So a provider that closes and reopens without `theirs` still gets the old result.

**Ways not taken.** Marks could show only outgoing payments. The reopening's time is not enough, since a hop that is put back has only its deadline. To hold payments as breaks until the reopening would keep their connectors unpaid, and also needs marks.

**Cost.** One field, and two rows for each entry that is named.
