# 37. A connector's decoy prices hide the cheapest route, so a sender pays it 1,002 for what costs 104

- State: fixed
- Class: A
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestAListingCannotHideTheCheapestRoute`, `TestFindsWhatBruteForceFindsAmongGainfulLoops`, `TestManyDecoysCannotCrowdOutTheCheapestRoute`

**Seen at ccfae1d** (simulator): "the cheapest atomic route costs 104, and the quote is 1002"; with a max_cost of 104, "refused, too_expensive"; 1 of 1 run, 0.6 s. The control passes.

**How it showed.** A dear connector also lists two pairs at a rate near zero, on ledgers where it has no account. Quotes and payments then take its dear route. The cost stays within `max_cost`, but `relay pay` takes that from the quote. The decoys are never used, so it is never blamed: 20 minutes later nothing has changed.

**Promise broken.** protocol.md, "Choosing by delay": "The wallet finds the cheapest route".

**Cause.** In `route.go`, `label.beats` ignores which ledgers a way has crossed, while `extend` forbids crossing one twice (`visits`). The decoy way C→B→E beats the honest C→D→E, and then cannot be reached from B. That pruning is sound only if no loop of prices gains money, and anyone can list one.

**The fix.** When the search meets a loop that could gain, it runs again with an exact rule (`Graph.needed`): a way is dropped only if, however the route
begins, some better way crosses none of the same ledgers. A beginning has at most three ledgers between its ends, so that keeps at most six ways where there was one,
however many decoys there are. The simpler rule, to keep every way that crosses different ledgers, would have let one connector fill `maxLabels`.

**What it costs.** On 40 ledgers and 1,500 pairs, a search took 12 µs against 9 µs before. With 256 decoys it took 0.68 ms against 0.14 ms. Each is one run on a busy machine.

**The tests.** The first failed as above, and passes. The second compares 2,000 graphs full of gainful loops with brute force, and the third has a hundred decoy ways. Both fail without the fix.
