# 2418. A restore brings ended tokens back

- State: open
- Class: C
- Takes: operator's act (restore)
- Found by: a review
- Tests: none

**How it showed.** This is item K18 of a review of 4ac16274, which read the journal and ran nothing. A restore brings ended credentials back: a revoked account token can read until the provider confirms, a confirmed grant's rotated token works again, and a sleeping twin can serve under its old provider's token.

**Cause.** The revocations were in the lost rows. Sources: journal/remittance.md, open-payments-on-rows.md; 1265.

**What was tried.** No fix has been tried yet.
