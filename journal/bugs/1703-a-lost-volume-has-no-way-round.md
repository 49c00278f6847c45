# 1703. Webhooks and a bank's commits cannot be told to pass over volumes that are lost for good

- State: open
- Class: D
- Takes: a wallet that is down for longer than the horizon, and the loss of every copy of those volumes
- Found by: reading, while the horizon was built
- Tests: none

**How it shows.** They wait, with an error in the log, and so do all later outcomes. Nothing is skipped.
Nearby, a statement that meets a missing volume after its first page breaks its connection, and does not name `archived`.

**A way to fix it,** not tried. An operator's command could move those cursors up to the ledger's floor.
