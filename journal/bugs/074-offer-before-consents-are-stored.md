# 74. An offer that was shown is lost if the wallet crashes at once and a connector is then down

- State: fixed
- Class: E
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAnOfferThatWasShownStandsWithoutItsConnectors`, `TestAnOfferIsListedOnceTheLedgerHasItsConsents`

**Seen at ccfae1d** (simulator): "it was offered, and accepted in good time: k: refunded, withdrawn"; 1 of 1 run, 0.1 s. A crash 1 s later passes.

**How it showed.** The receiver's wallet loses power just as it lists an offer whose hops locked in parallel. A connector goes down too. The customer tries to accept with 14 s to spare, and the payment is refunded on every hop.

**Promise broken.** wallet.md: an offer "outlasts the wallet's disk and the connectors". threat-model.md lists this defect under "Known gaps".

**Cause.** `makeOffer` (`receive.go`) announces and lists the offer in the round in which `keepConsents` sends `Offered`. If that command dies with the process, the consents are nowhere, and only the connectors can give them again.

**The fix.** An offer that will wait for a customer is announced and listed only once `Offered` has committed. The ledger refuses that command only if the escrow has settled, and nothing is shown then. A withdrawal during the wait is told that the payment has arrived, as before: the command is on its way, and cannot be taken back.

**What it costs.** Such an offer is shown one commit later, if its hops locked in parallel. Automatic acceptance does not wait. Not measured.

**The tests.** Both fail without the fix, and pass with it. In the package's other tests, `offered` now also counts an offer whose command is under way, so that their checks that nothing is offered stay as strict.
