# 4080. On a full machine, most orders on a route that takes over 800 ms are refused, though to refuse them makes it no quicker

- State: open
- Class: E
- Family: overload
- Takes: a wallet whose machine is short of CPU, and a route that is slow for some other reason than distance
- Found by: a review
- Tests: `TestWhatIsMerelySlowIsAllPaidOnAFullMachineToo`

**How it shows.** In a model, a route takes 850 ms however few use it, and is asked for 400 payments a second. Three quarters are refused as `busy`, with their keys free. At 750 ms none is, and nor is any on a machine that has room.
A run of `national` whose median was 690 ms refused 0.5% of its orders, perhaps for this reason.

**Cause.** Credits shrink while payments take longer than the target. A wallet tells a slow route from a queue by whether the time changes with the number under way, but not on a full machine: each of many wallets is too small to change a queue that they all share.

**What was tried.** Making that test on a full machine too [cost a surge a quarter of its prompt payments](../credits.md#what-each-part-gains-by-itself). Credits for a second of the usual demand pass the test, but [leave nothing prompt in a real overload](../the-start.md#the-door-on-a-sparse-network).
A wallet that gets under 256 orders a second now keeps up to 64 spare credits, which covers most of those in `national`. The test's wallet is larger.

**What to do.** Give the wallet's machine more processors.
