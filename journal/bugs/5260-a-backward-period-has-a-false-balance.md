# 5260. A statement whose period ends before it begins has a false balance

- State: fixed
- Class: B
- Takes: `--from` and `--until` the wrong way round
- Found by: an independent trial (G26)
- Tests: `TestNoReportIsGivenOfAPeriodThatEndsBeforeItBegins`

**How it showed.** `relay statement` exited 0, with no payments, and closed on a balance that the account did not have at that time.

**Cause.** Searches, the regulator's export and the operator's book refuse such a period. The wallet's statement parsed its two times by itself, and did not compare them.

**The fix.** One function reads every period in the wallet's API, and refuses that one as `malformed`.

**Cost.** Such a statement without balances was empty, and is now refused too.

**Why it was missed.** No test or checker asked for such a statement.
