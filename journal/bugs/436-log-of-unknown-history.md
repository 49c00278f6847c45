# 436. If a replica's superblock is wholly destroyed in a power cut, and its log has no entry to compare, the ledger waits for an operator

- State: fixed
- Class: D
- Takes: a rare fault
- Found by: a developer of the ledger
- Tests: `TestALedgerOutlastsALogThatNothingTiesToItsHistory`

**How it showed.** A ledger had been idle, so a checkpoint had emptied its logs. The power failed just as the leader had logged one entry, and nothing legible was left of its superblock. All the replicas then waited for an operator. This was what was left of [bug 434](434-damaged-founders.md).

**Cause.** Nothing showed whether that log was of this history. To salvage it could have put a trial's transfers into the ledger, and to ignore it could have lost confirmed ones.

**The fix.** The founders are also in `superblock.founders`, which is written only when they change. A replica must still wait if both files are destroyed, and the test of that now removes the second.

**Cost.** One more small file, which is read at each write of the superblock.
