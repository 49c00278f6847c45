# 2792. A replica serves an earlier release's trial archive as history, if the trial ran after the ledger was founded

- State: open
- Class: B
- Takes: a replica that comes back on a trial's disk, and an operator who leaves its archive in place
- Found by: an independent trial
- Tests: `TestATrialsArchiveIsNotTakenForThatOfALedgerThatIsAsOld`

**How it shows.** It remains of [2553](2553-earlier-seals-name-no-history.md). A statement had 12 of the trial's payments, and none of the 10 real ones, in 2 runs of 2 on real processes. The guide says to move that archive aside.

**Promise broken.** 8.

**Cause.** Those seals name no history, and have the same firm's key. Here their dates fit too.

**A way to fix it,** not built. A replica that copies its peers could compare the records of each such volume with theirs, and set aside any that differ. That reads the whole archive.
