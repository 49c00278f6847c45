# 2597. Holders are not told apart where a restore has lost a reopening

- State: open
- Class: B
- Takes: a restore that loses a reopening
- Found by: a review
- Tests: `TestARestoreThatLosesAReopeningKeepsTheHoldersApart`

**How it shows.** This is what remains of bugs 2320 and 2321. A restore loses a reopening, and reconciling puts the new holder's payments back. Until the provider repeats the closing and the reopening, the account has both holders' history. Afterwards the payments that were put back count as the last holder's: a repeat gets `key_reused` in place of `paid`, and they cannot be returned. No key pays twice.

**Cause.** Holders are told apart by a cursor in a row. A payment that is put back gets a new cursor, before the reopening can be repeated.

**What was tried.** Nothing was built. A payment that is put back has its holder's mark, but that is a digest of the lost cursor.
