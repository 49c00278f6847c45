# 2424. Nothing deletes archives, so a disk fills in the end and its ledger refuses work

- State: open
- Class: D
- Takes: plain use
- Found by: a review
- Tests: `TestACustomerWithNoMoneyCannotFillItsLedgersDisk`

**How it showed.** This is item K24 of a review of 4ac16274, which read the journal and ran nothing. Disks fill in the end and the ledger refuses work, and any customer can write for free.

**Cause.** Nothing deletes archives; by design. Sources: README.md.

**What was tried.** No fix has been tried yet.
