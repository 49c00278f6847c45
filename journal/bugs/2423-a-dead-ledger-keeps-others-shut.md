# 2423. One dead ledger keeps every restored ledger shut until a waiver

- State: open
- Class: D
- Takes: operator's act (restore)
- Found by: a review
- Tests: none

**How it showed.** This is item K23 of a review of 4ac16274, which read the journal and ran nothing. One dead ledger on which a connector ever had a pair keeps every restored ledger shut until a waiver (K4) or an expulsion. Reconciling was tried on only 17,000 payments.

**Cause.** Every connector must report on all its ledgers. Sources: journal/reconciling.md.

**What was tried.** No fix has been tried yet.
