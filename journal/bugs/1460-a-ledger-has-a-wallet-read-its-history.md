# 1460. Any ledger can have another's wallet read its whole history, again and again

- State: fixed
- Class: E
- Takes: a hostile ledger
- Found by: reading the fix of bug 1251
- Tests: `TestALedgerCannotHaveAnothersWalletReadItsHistoryAgainAndAgain`

**How it showed.** A ledger sends `Reconcile` with a new era and a `since` of 1. The wallet reads all of its own ledger's history, one page at a time, and may be made to begin again every 30 s.
That takes one member's turn among the wallet's reads, and moves no money.

**Cause.** A wallet cannot tell a made-up restore from a true one, and a true one may reach back as far as its backup.

**The fix.** A ledger earns a new reading once an hour, after the first ten, and each further page costs it a second of that allowance. One that is in debt gets no new pass, which also bounds a pass that a missing volume keeps starting again.
We first meant to rest between pages. That would have slowed the check of every true restore, which now runs at full speed.

**Cost.** After ten restores in quick succession, other ledgers' wallets list their breaks for the next one up to an hour late. The ledger's opening does not wait for those.
