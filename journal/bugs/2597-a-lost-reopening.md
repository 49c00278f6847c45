# 2597. Holders are not told apart where a restore has lost a reopening, or an earlier release made it

- State: open
- Class: B
- Takes: a restore that loses a reopening, or an account that 4ac16274 reopened
- Found by: a review
- Tests: `TestARestoreThatLosesAReopeningKeepsTheHoldersApart`

**How it shows.** This is what remains of bugs 2320 and 2321. A restore loses a reopening, and reconciling puts the new holder's payments back. Until the provider repeats the closing and the reopening, the account has both holders' history. Afterwards the payments that were put back count as the last holder's: a repeat gets `key_reused` in place of `paid`, and they cannot be returned. No key pays twice.
An account that an earlier release reopened still has its last holder's keys, history and returns, until it is closed and reopened again.

**Cause.** Holders are told apart by a cursor in a row. A payment that is put back gets a new cursor, before the reopening can be repeated. An earlier release wrote no row.

**What was tried.** Nothing was built. A payment that is put back has its holder's mark, but that is a digest of the lost cursor. An upgrade could find earlier closings in the audit log, but the present holder's payments and bills have no mark, and would end with the last one's.
