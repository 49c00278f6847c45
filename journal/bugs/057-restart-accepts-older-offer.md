# 57. After a restart a wallet accepts an offer that its customer left unanswered before turning auto-accept on

- State: open
- Class: B
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestARestartDoesNotAcceptAnOfferFromBeforeTheChoice`

**Seen at ccfae1d** (real nodes in one process): "the wallet signed for an offer that was made before the choice, and that its customer never accepted"; 1 of 1 run, 2 s. Without the restart it passes.

**How it shows.** A customer leaves an offer unanswered, and turns automatic acceptance on. The offer goes on waiting, as it should. The wallet restarts and signs for it, so the sender holds a receipt that the customer never gave.

**Promise broken.** openapi.yaml: "Choose whether future offers are accepted without asking."

**Cause.** A restarted wallet takes every held escrow as new. `makeOffer` (`receive.go`) asks `AutoAccepts`, which knows only the present choice. `choices.json` does not say when that was made.

**A way to fix it.** Save with each choice the ledger's cursor or time. Accept unasked only an escrow that was prepared after it. A prompt offer must not be left waiting, so decline an older one. A file in the old format has no time: take that as always. Not tried.
