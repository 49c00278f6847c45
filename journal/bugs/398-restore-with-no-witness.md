# 398. If the wallet loses its disk when its ledger is restored, a stream resumed by an older cursor still skips outcomes

- State: open
- Class: B
- Takes: an operator's act
- Found by: a tester of the clients
- Tests: `TestAStreamMissesNothingThoughTheWalletLostItsDiskAtARestore`

**How it shows.** As in [bug 391](391-stream-skips-after-a-restore.md), but the wallet's `seen.json` is lost too, or is older than the client's cursor. The guide tells applications to drop their cursors in that case.
Choices made since the backup are then lost as well ([bug 393](393-restore-resets-choices.md)). No fix is possible for those, since no copy is left.

**Cause.** Neither the ledger nor the wallet has anything that shows the restore, and a cursor is a bare number.

**A way to fix it.** None has been built. The operator knows of the restore, and could tell the replicas to skip far ahead in their cursors. That needs a new kind of log entry, and care wherever a difference of cursors is taken for a count.
Or a client could resume by a cursor and a time, which changes the API.
