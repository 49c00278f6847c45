# 5250. Behind nginx, the statement of a quiet, archived period has false balances

- State: fixed
- Class: B
- Takes: HTTP/1.0, and an archived period with no payments
- Found by: an independent trial (G25)
- Tests: `TestAQuietArchivedPeriodHasItsBalancesBehindAProxy`

**How it showed.** An account paid 300,000 shortly before a period, and nothing during it. Once that was archived, `relay statement` through nginx opened and closed with the balance from before that payment, and exited 0.

**Cause.** For HTTP/1.0 the wallet writes a statement twice, first to learn its length. The second writing stopped at the first one's last line, so with no line it read nothing. But in the archive a reading begins at the start of a volume, and it is the reading that adds that volume's earlier payments to the opening balance.

**The fix.** The second writing reads as far as the first one read, whether or not that made a line.

**Cost.** The second writing may read pages that have no lines.

**Why it was missed.** It takes HTTP/1.0, an empty period and an archive of two volumes together. The simulator has no HTTP, and the tests of proxies have no archive.
