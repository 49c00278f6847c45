# 2783. A replica's status shows nothing while a write to its archive hangs

- State: fixed
- Class: B
- Takes: an archive that hangs
- Found by: an independent trial
- Tests: `TestANewcomerSaysThatItsArchiveHangs`

**How it showed.** A newcomer had none of the ledger's volumes, and `archive_lacks` stayed false.

**Cause.** Both that and `archive_fault` came only from a job that had ended. Only reads were watched.

**The fix.** A job that has run for a minute is a fault, and is logged. Whatever it had yet to account for then counts as lacking.

**Cost.** None.
