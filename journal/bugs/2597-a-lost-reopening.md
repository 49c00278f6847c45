# 2597. Holders' histories are not told apart where a restore has lost a reopening

- State: open
- Class: B
- Takes: a restore that loses a reopening
- Found by: a review
- Tests: `TestARestoreThatLosesAReopeningKeepsTheHoldersApart`

**How it shows.** This is what remains of bugs 2320 and 2321. A restore loses a reopening, and reconciling puts the new holder's payments back. Until the provider repeats the closing and the reopening, the account has both holders' history. Afterwards the new holder's history lacks those payments, and it cannot return the ones that it received.
The keys of those that it made are [mended](2767-a-lost-holders-key.md).

**Cause.** Histories are told apart by a cursor in a row. A payment that is put back gets a new cursor, before the reopening can be repeated.

**Why it is open.** An incoming payment has no mark of its receiver's holder, and the restore loses both its time on this ledger and that of the reopening. The provider would have to give the second, and reconciling to carry the first from another hop. Neither was built.

**A second reading.** Take two histories, in which an incoming payment came just before the lost closing, or just after the lost reopening. Every node ends with the same state, so no fix exists for incoming payments unless the provider gives the time.

Outgoing ones could be shown by their marks, which would pass the test, but would be wrong. The payment is put back before the reopening, so it is charged to the balance that the last holder had. The new holder's repeated deposit then leaves it with all its money. Once the provider has taken the payment's cost from it, its statement would show that twice.
So the payment must wait, as a break, until the reopening is repeated. That needs a new rule in the book, which now refuses to close an account on which a break waits. It was not built.

**What was tried.** We then let the provider name the new holder's entries as it repeats the reopening. [A trial found](../settling-lost-postings.md#what-the-trial-found) that it moved money wrongly, and it is undone.
