# 57. After a restart a wallet accepts an offer that its customer left unanswered before turning auto-accept on

- State: fixed
- Class: B
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestARestartDoesNotAcceptAnOfferFromBeforeTheChoice`

**Seen at ccfae1d** (real nodes in one process): "the wallet signed for an offer that was made before the choice, and that its customer never accepted"; 1 of 1 run, 2 s. Without the restart it passes.

**How it showed.** A customer leaves an offer unanswered, and turns automatic acceptance on. The offer goes on waiting, as it should. The wallet restarts and signs for it, so the sender holds a receipt that the customer never gave.

**Promise broken.** openapi.yaml: "Choose whether future offers are accepted without asking."

**Cause.** A restarted wallet takes every held escrow as new. `makeOffer` (`receive.go`) asks `AutoAccepts`, which knows only the present choice. `choices.json` does not say when that was made.

**The fix.** A choice is now a slot on the ledger (bug 56), and so has a place in the ledger's order of changes. The wallet accepts unasked only an escrow that was prepared after the choice was turned on.
An older one is listed for its customer, or declined if it is prompt. No clock is involved.

**What it costs.** Nothing beyond bug 56. The default in the configuration, and a choice in an old `choices.json`, have no such place, and cover every offer.

**The tests.** The test failed without the fix, in the case with a restart, and passed 5 runs of 5 with it.
