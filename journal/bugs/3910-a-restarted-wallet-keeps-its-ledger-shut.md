# 3910. A wallet that restarts during a restore keeps its ledger shut

- State: fixed
- Class: D
- Takes: a restore, a restart of that ledger's wallet before it opens, an incoming escrow in the backup whose record is not, and a lost refunded order
- Found by: the simulator
- Tests: `TestAStartDoesNotWaitForARecordThatARestoredLedgerLacks`

**How it showed.** The ledger waited for two connectors for ever. Each repeated a `Replay` of a refunded hop, which the wallet never answered. The wallet refused all its customers meanwhile.

**Cause.** Three waits made a ring. A wallet answers such a `Replay` only once it serves. A wallet that has just started served only once every held incoming escrow had a record. A restored ledger takes no record until it opens.

**The fix.** Once a restored ledger has said that it has no such record, the start no longer waits for one. The offer is still shown only when it has its record, as it is by a wallet that was running during the restore.
