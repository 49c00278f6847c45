# 436. If a replica's superblock is wholly destroyed in a power cut, and its log has no entry to compare, the ledger waits for an operator

- State: open
- Class: D
- Takes: a rare fault
- Found by: a developer of the ledger
- Tests: `TestALedgerOutlastsALogThatNothingTiesToItsHistory`

**How it shows.** A ledger has been idle for two minutes, so a checkpoint has emptied its logs. The power fails just as the leader has logged one entry, and nothing legible is left of its `founders`. All the replicas then say that "what was set aside as corrupt goes further than the data that is left".
It is the same for other damage in the middle of an upgrade from a release without founders, and if the log parts from the live one before that ends. Nothing is lost. The operator can [put the disk back, or give it up](../../docs/guides/ledger.md#put-corrupt-disks-back). This is what is left of [bug 434](434-damaged-founders.md).

**Promise broken.** A ledger recovers by itself from one corrupt disk.

**Cause.** Nothing shows whether the log is of this history.

**Why it is left.** To salvage it could put a trial's transfers into the ledger. To ignore it could lose confirmed ones, if another disk is old. Both are worse than the wait.
A second copy of the founders, in the log itself, would close this for all but unfinished upgrades. It changes the log's format, and was not tried.
