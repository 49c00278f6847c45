# 37. A connector's decoy prices hide the cheapest route, so a sender pays it 1,002 for what costs 104

- State: open
- Class: A
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestAListingCannotHideTheCheapestRoute`

**Seen at ccfae1d** (simulator): "the cheapest atomic route costs 104, and the quote is 1002"; with a max_cost of 104, "refused, too_expensive"; 1 of 1 run, 0.6 s. The control passes.

**How it shows.** A dear connector also lists two pairs at a rate near zero, on ledgers where it has no account. Quotes and payments then take its dear route. The cost stays within `max_cost`, but `relay pay` takes that from the quote. The decoys are never used, so it is never blamed: 20 minutes later nothing has changed.

**Promise broken.** protocol.md, "Choosing by delay": "The wallet finds the cheapest route".

**Cause.** In `route.go`, `label.beats` ignores which ledgers a way has crossed, while `extend` forbids crossing one twice (`visits`). The decoy way C→B→E beats the honest C→D→E, and then cannot be reached from B. That pruning is sound only if no loop of prices gains money, and anyone can list one.

**A way to fix it.** When `extend` meets a gainful loop, search again, and let a way beat another only if it crosses no ledger that the other does not. Tried in a rough trial: this test and the package's pass. Many decoys could still fill `maxLabels`; that is untested.
