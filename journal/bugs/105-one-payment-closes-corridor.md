# 105. One unanswered payment of 38% of a connector's account shuts its corridor to newcomers, even for a cent

- State: open
- Class: E
- Takes: plain use
- Found by: the opening review
- Tests: `TestOneUnansweredPaymentDoesNotCloseACorridor`

**Seen at ccfae1d** (simulator): "with 62000 of the connector's 100,000 free, an honest payment of one cent ends so: refused, over_limit"; 1 of 1, 0.3 s. The control (20%) passes.

**How it shows.** One customer orders one payment with a deadline of nine minutes, and its receiver never answers. Until then, payments on that corridor fail if they are of the same class and their parties have no record. It costs the customer nothing. Other classes are counted apart.

**Promise broken.** The brief's "Liquidity lockup. A few stalled payments...". The code follows the rule in liquidity.md, so this is a flaw of design. The threat model admits it only for "a griefer with endless new accounts".

**Cause.** `reputation` (record.go) exempts the first payment in an idle corridor from `heavy`, so it may take 60% of what is free. Newcomers fit only while the corridor holds under 60% of what is *left*, which is 37% of the account. So one payment takes the room that `heavy` keeps for small ones.

**A way to fix it.** Not tried. Count one party's holdings against light newcomers only up to the `heavy` limit, in the wider buckets too. Or drop the exemption for long deadlines, which lowers the largest such payment to 35%; the test allows that.
