# 1902. After a brief pause or cut, a wallet that takes a few hundred orders a second tells quiet customers that it is `busy`

- State: fixed
- Class: E
- Takes: an ordinary fault
- Found by: an independent check
- Tests: `TestPaymentsThatComeBackFromAPauseAreNoSurge`, `TestALoadThatCanBeCarriedIsNotRefusedAfterASlowSecond`, `TestOrdersThatAPauseKeptOutAreNoSurge`

**How it showed.** `lab/check/run.py --seed 19011 --seconds 30 --rate 900`, on four crowded cores, failed `busy_only_for_the_busy` four times. A wallet woke from a pause of 3 s with some 560 orders open, where the check requires 1,024.
`relay-lab bench brink --on corridor --seed 19012 --rate 2000000 --seconds 45` had 1,399 of 25,000 orders refused so, though its demand never changes and a wallet used a tenth of a core. Of those, 1,151 followed two cuts of about a second.
No order that was refused moved any money. But a stall should only delay orders.

**Cause.** From 256 orders a second, the throttle calls half a window of unusual demand an overload, however few orders that is. A wallet whose inputs have waited refuses by the same rule.
A wallet logs neither state, so we do not know which it was in. [The journal](../overload.md) says why it does not wait for 1,024.

**The fix.** Under 1,280 waiting orders are an overload only behind a full window, while payments are arriving and none has lately paused. Demand that anything has kept away is expected later, and a pause no longer makes such a wallet swamped.
On eight cores, in one run each, the check then passed and `brink` refused no order. [The journal](../above-capacity.md#quiet-customers) has the runs that failed. A true overload can still refuse a quiet customer.

**Since [credits](../credits.md).** A pause now excuses only the payments that paused. The first test used to offer twice what could be carried for 8 s, while one payment paused each second, and none was refused. That is now an overload, and 733 of its 1,600 orders are refused.
