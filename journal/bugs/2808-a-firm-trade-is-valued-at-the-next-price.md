# 2808. A trade at a replaced firm price distorts its day's profit

- State: fixed
- Class: B
- Takes: a change of price between a firm quote and its order
- Found by: an independent trial
- Tests: `TestATradeAtAReplacedFirmPriceIsNotedAtItsOwnRate`

**How it showed.** Two profits of 995 were given as -505 and 2,423.

**Cause.** The fix of bug 2575 noted the rate that was listed at the payout. We had guessed that any rate of that day would do.

**The fix.** The trail has the rate of the highest price, listed or still firm, that the incoming escrow pays.

**Cost.** None.
