# 5432. A ledger that is short of space refuses the day's trial balance

- State: open
- Class: E
- Family: tools
- Takes: a short disk, and a cut-off after the ledger's last record
- Found by: an independent trial (G43)
- Tests: `TestAShortDiskRefusesNoTrialBalance`

**How it showed.** `relay book trial-balance --at`, `statement` and `journal` were refused as `disk_full`. Such a ledger makes no records, so that holds for the close of every later day. A report with no cut-off is given.

**Cause.** To learn that its cut-off has passed, a report writes a `Void` (`awaitTime` in `operator/reports.go`), which a short ledger refuses as new work.

**The fix that we would try.** Let the operator move the ledger's time with a command that keeps no record, as the wallet does by writing a row.
