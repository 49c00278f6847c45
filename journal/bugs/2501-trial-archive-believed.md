# 2501. A replica serves an earlier trial's archive as the ledger's history

- State: fixed
- Class: B
- Takes: a replica that comes back on a trial's disk
- Found by: an independent trial
- Tests: `TestTheArchiveOfATrialIsNotTakenForTheLedgers`

**How it showed.** A replica came back on a trial's disk, and was emptied as the guide said, which left its archive. Once it led, a statement had 12 payments that the ledger had never made, and none of its 10.

**Cause.** A seal named only the ledger and the firm, and so did `.through`. Searches also trusted volumes' names for their times.

**The fix.** From format 4.2, a seal's subject and `.through` name the ledger's first era, which is random and outlasts restores. A volume counts, for a read, a gap or a peer, only if its seal agrees.

**Cost.** A search opens one more volume. Volumes that earlier releases sealed name no history, and must still open, so the guide also says to move the archive aside. That is [bug 2553](2553-earlier-seals-name-no-history.md).
