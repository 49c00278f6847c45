# An account's name is not its holder

**Problem.** The ledger keeps one byte of an account's standing, and a reopening only set it back. The next holder got the last one's waiting orders, keys, history and returns (bugs 2301, 2320 and 2321).

**Decision.** A reopening writes one row: the ledger's cursor at that moment. Everything else compares with that, in package `holders`. No format of the ledger's changes.

| Option | Why not |
|---|---|
| Never reopen. | It is documented, and phone numbers are used again. |
| Put the holder into slots' keys. | The next holder would have fresh keys, but a late repeat of the last one's order would pay again. |
| Have the ledger count holders. | It would need a new format, and a restore would lose that count just as it loses the row. |
| End waiting orders at a closing. | A closing that the ledger then refused would have ended them for nothing. |
| Date a return's original by its deadline. | That may be an hour after the order, so payments of the hour around a reopening could be either holder's. |
| Look the original up. | The first sender's wallet lacks its key, and it may be in the archive. |
| Delete bills at the reopening. | Strangers can make more of them than fit in one write. Each bears its holder's cursor instead. |

So a payment carries its own proof. Its nonce had 16 bytes to spare, and eight now hold a digest of the secret part and the holder's cursor. A first holder's are zeros, so other payments are no longer than they were.

**The order of a reopening** is: end the tokens, see that no order is under way, take the cursor, save the name, and only then open. Each step can be repeated, and until the last the account is closed.

**The upgrade** finds the accounts that 4ac16274 reopened in the audit log, and writes their rows with the time as well. Their payments have no marks, so those go by their deadlines after all: one from the hour after the reopening may not be returnable. A choice of automatic acceptance has no date, and stays.

**Limits.** A restore can lose the row, and the provider must then repeat the closing and the reopening (bug 2597).
