# 2349. One payment of 1 JPY has the desk report 24 times its profit

- State: fixed
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: `TestATinyTradeDoesNotSetTheDaysRate`

**How it showed.** This is finding F49. One payment of 1 JPY had the desk report 24 times the day's profit in the other direction.

**Cause.** Each direction's rate was what it had received over what it had paid. For a small trade that is mostly fee and rounding.

**The fix.** A trade at the listed price counts at the listed rate, and any other without the listed fee. If rounding, or another fee, could move a day's rate by more than a thousandth, no profit is shown unless `--rate` gives one.

**Not chosen.** Weighting the two rates by volume. A day of nearly one-way trade would then show nearly no profit, which is as false.

**Cost.** None.
