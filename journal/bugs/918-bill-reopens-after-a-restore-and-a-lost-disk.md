# 918. A bill that was completed partly by a payment that a restore undid opens again after a lost disk

- State: open
- Class: B
- Takes: an operator's act, and later a lost disk
- Found by: a tester of the fixes
- Tests: `TestABillStaysCompleteThoughARestoreUndidPartOfItsPay`

**How it shows.** A bill of 100 has had 60, and a restore of the ledger undoes that payment. The wallet goes on showing 60, and a payment of 40 completes the bill. Then the wallet loses its disk. The bill comes back open, with 40 received and 60 due.
It is the same whether or not the backup has the bill. The last release did the same if the backup had it, and otherwise lost the bill ([bug 893](893-bill-not-written-again.md)).
By reading, a bill that was paid in full before the restore also opens again, if the backup has the bill but not all its payments.

**Promise broken.** What was confirmed is not lost (P14): a bill that was shown as complete asks for money again. The account really lacks that amount, but a sender on another ledger may have paid it.

**Cause.** A bill that comes back is counted from the ledger's history, which lacks the undone payment. Its completion is on the ledger only if it was by hand, or if `mendTerms` found it complete while writing its terms again.

**Why it is open.** No fix has been tried. The wallet would have to write on the ledger the completion of each bill that a restore may have touched, before it shows it.
