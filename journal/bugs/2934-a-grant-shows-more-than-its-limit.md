# 2934. After a restore, a grant shows more than its limit as spent

- State: fixed
- Class: B
- Takes: a restore, with a pooled account's payment pending in the backup
- Found by: an independent trial
- Tests: `TestAGrantThatIsUsedUpShowsNoMoreThanItsLimit`, `TestAGrantThatCountsAsUsedUpStaysSoHoweverItsPaymentsEnd`

**How it showed.** A grant of 2,500 had made one payment of 1,000, and showed 3,500 as spent.

**Cause.** Such a grant counts as used up, however its pending payments end, so those were counted on top of its limit. The same sum was shown. A lost payment that counts against every grant that could have made it could do likewise.

**The fix.** What is shown stops at the limit, which no grant can have passed. The count that refuses payments is unchanged. It costs nothing.
