# 3561. A revocation takes a pooled holder's payments from it, if its closing was repeated

- State: fixed
- Class: B
- Takes: a pooled closing with no key that is repeated, and then the theft or loss of the wallet's key
- Found by: CI
- Tests: `TestATheftLeavesAHolderItsPaymentsThoughItsClosingWasRepeated`

**How it showed.** Seed 103 of `lab/life`, with four restores. After the revocation, a repeat of a paid order was told `already_debited`. No release had it.

**Cause.** The first fix of [2762](2762-a-thiefs-settings-stand.md) counted the audit log's closings. A repeat that changes nothing is logged too, so the count differed from the honest row, which was then taken for a thief's.

**The fix.** A deed that hands an account over gives the holder's number.
