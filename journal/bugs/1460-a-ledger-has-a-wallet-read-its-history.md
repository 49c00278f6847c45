# 1460. Any ledger can have another's wallet read its whole history, again and again

- State: open
- Class: E
- Takes: a hostile ledger
- Found by: reading the fix of bug 1251
- Tests: `TestALedgerCannotHaveAnothersWalletReadItsHistoryAgainAndAgain`

**How it shows.** A ledger sends `Reconcile` with a new era and a `since` of 1. The wallet reads all of its own ledger's history, one page at a time, and may be made to begin again every 30 s.
That takes one member's turn among the wallet's reads, and moves no money.

**Cause.** A wallet cannot tell a made-up restore from a true one, and a true one may reach back as far as its backup.

**A way to fix it,** not built. Rest between pages after the first few hundred, as the wallet's sweeps do.
