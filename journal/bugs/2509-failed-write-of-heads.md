# 2509. A failed write of a ledger's head is taken for a saved one

- State: fixed
- Class: E
- Takes: a failed write, a restart, and a ledger that goes back
- Found by: a review
- Tests: `TestHeadsThatCouldNotBeWrittenAreWrittenAgain`

**How it showed.** By reading, and in a unit test. A failed write of `heads` was neither logged nor repeated until a head moved, so after a restart a ledger that had gone back could pass unseen.

**The fix.** It is logged once, and tried again every few seconds.

**Cost.** None.
