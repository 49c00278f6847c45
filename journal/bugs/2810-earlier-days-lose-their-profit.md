# 2810. Days from before the upgrade lose their profit at the first change of price

- State: fixed
- Class: E
- Takes: an upgrade, or a ledger's `retention` that has passed
- Found by: an independent trial
- Tests: `TestADayWhoseTrailsHaveNoRateKeepsItsProfit`, `TestAFeeThatIsNotListedIsNotTakenForRate`

**How it showed.** Profits of 1,094 and 995 became "give --rate". The release before shows a profit for any day with trade both ways.

**Cause.** The fix of [bug 2575](2575-two-past-fees-in-a-day.md) went only by the rates in trails, and those trades have none.

**The fix.** Such trades count at the rate of the one price that explains them all. If there is none, they count as if they had paid the present fee. Either way the profit is marked `estimated`.

**Why it cannot be exact.** 5,088 for 1 and 93,000 for 1,000 are one price, at a rate of 88. They are also two fees at a rate of 90. Nothing that those trades left says which.
So trades of just two sizes get no estimate, unless the present fee explains them.

**What failed.** The first fix estimated those too, and loosened the test of bug 2575 to take any estimate. That was -18,103, for a profit of 11,364. The test asks for no profit again.
One case of `TestATinyTradeDoesNotSetTheDaysRate` is this bug itself, a past rate with the present fee. It pins the true figure, marked as an estimate.

**Cost.** A field in the report, and a last column in its CSV.
