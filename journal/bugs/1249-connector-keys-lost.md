# 1249. A connector that has lost its key file keeps a lost payout, and lists no break

- State: fixed
- Class: A
- Takes: a restore, and a connector's key file that is lost
- Found by: the attack on eras
- Tests: `TestAConnectorThatHasLostItsKeysListsWhatItCannotPutBack`

**How it showed.** The last connector was given a new key file, and the receiver's ledger was restored. The receiver's money was gone, the connector had been paid, and the ledger said that there were no breaks.

**Cause.** The connector could not open its letter, and took the escrow for a stranger's.

**The fix.** An executed escrow whose letter does not open is treated as one that has none. If its onward slot is empty on every ledger, it is an `untraced` break.

**What remains.** The payout is not made again by itself, since only the letter says to whom. If the sender's ledger is the restored one, the stub is in that letter too, so a repeat of its key pays again.
