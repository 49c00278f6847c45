# 463. A wallet pays a dearer connector for good, because a committee is already running for it

- State: fixed
- Class: E
- Takes: plain use
- Found by: a tester of the promises
- Tests: `TestStories`, `TestACommitteeThatIsNeverFoundedHoldsUpPaymentsOnce`, `TestCheapListingsCannotUseUpANotarysSeats`

**How it showed.** Two connectors trusted different notaries, and the wallets trusted all of them. One asked 15,000 for 10,000, and had a committee. The other asked 10,010. With an urgency of zero, all 8 payments in 24 s cost 15,000, on real processes.

**Promise broken.** A wallet takes the best-scoring route within `max_cost`, and an urgency of zero means the cheapest.

**Cause.** The wallet looked among the committees that it could found only if no running one had any route within `max_cost`.

**The fix.** A payment also looks there if some connector does not trust its committee. If it finds a route that is cheaper and scores better, the wallet founds a committee for that (`market/bargains.go`). Payments wait up to a second for it, if the saving is worth a second to them and their deadlines allow.

A listing costs nothing, so this is bounded. The wallet asks for one such committee at a time, and of no notary that already sits on six. If a founding has failed after 9 s, then for ten minutes the wallet founds nothing for that route's connectors, and no payment waits for any other such founding.

**What it costs.** A second search of the graph for each atomic payment, where connectors differ in their trust. Speed was not measured. A hostile connector can delay a wallet's payments by a second in ten minutes, and have notaries fill up to six seats.
Beyond those bounds a payment still takes the dearer route, unless its `max_cost` forbids that. A quote shows the dearer route until the committee runs, because senders take `max_cost` from it, and the founding may fail.

**The tests.** The last story of `founding.txt` pays the dear connector without the fix. The other two tests were written with the fix, for its bounds. The case that first showed the bug was rerun once, and every payment cost 10,010.
