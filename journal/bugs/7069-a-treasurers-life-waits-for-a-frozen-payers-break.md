# 7069. A test's operator waits for ever for a frozen payer's break

- State: fixed
- Class: E
- Takes: a test whose backup has the connector frozen
- Found by: a review
- Tests: `TestATreasurersLife`

**How it showed.** The test gave up on settling the breaks. One was left, `blocked` with the cause `frozen`, for a hop that the connector had paid after the backup.

**Cause.** It was the test's. Reconciling now takes no money from a frozen payer until the operator settles the break by name, and the test's operator still waited for every blocked break to mend itself.

**The fix.** It settles such a break by name if a second member has reported it, as the guide says. It must still end with no break open.
