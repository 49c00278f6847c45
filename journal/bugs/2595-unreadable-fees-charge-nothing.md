# 2595. Fees that cannot be read are taken for none

- State: fixed
- Class: B
- Takes: a wallet that goes back to an earlier release, after a later one has saved the fees
- Found by: a review
- Tests: `TestFeesThatCannotBeReadAreNotTakenForNone`

**How it showed.** By reading, and then in a test. No release has yet changed that row.

**Cause.** The sender dropped the error, and the schedule reported it only once.

**The fix.** Quotes and new orders are refused as `unavailable`, with the cause, for as long as the row cannot be read.

**Cost.** Such a wallet takes no order until it is upgraded again.
