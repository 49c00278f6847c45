# 2330. A repeated lost order credits a pooled receiver twice

- State: fixed
- Class: A
- Takes: a restore by the guide
- Found by: an independent trial
- Tests: `TestALostOrderFromTheLedgerIsNotCreditedAgain`

**How it showed.** This is finding F30. An employer whose account is on the ledger repeated a payroll that a restore had lost. Its pooled receivers had their wages twice, at the bank's cost.

**Cause.** A credit's ID is its attempt's, so the core could not tell a repeat.

**The fix.** The wallet leaves a mark of the order's key in the core, and on a restored ledger refuses a marked key as `already_posted`. The IDs of postings are unchanged, so an upgrade posts nothing again. [What a restored wallet asks its core](../marks-in-the-core.md) has the other designs and the cost.

**What remains.** A payment that an earlier release posted is [2663](2663-earlier-release-left-no-marks.md). A sender on another ledger that is restored too is [2621](2621-credited-twice-after-two-restores.md).
