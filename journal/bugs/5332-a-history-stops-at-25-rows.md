# 5332. The console's history stops at 25 rows, and does not say so

- State: fixed
- Class: B
- Takes: plain use, with more than 25 payments
- Found by: an independent trial (G33)
- Tests: `TestAHistorySaysThatThereAreOlderPayments`

**How it showed.** A filter that matched more than 25 payments showed 25, as if those were all.

**Cause.** The page cuts the wallet's answer, and ignored that the answer has a next page.

**The fix.** It says when there may be older payments, and how to see them.

**Cost.** None. The page still shows only 25, and the statement has all.

**Why it was missed.** The simulator, `lab/life`, `lab/check` and the audit never look at the console's pages, and its browser tests lacked this case.
