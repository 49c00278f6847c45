# 74. An offer that was shown is lost if the wallet crashes at once and a connector is then down

- State: open
- Class: E
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAnOfferThatWasShownStandsWithoutItsConnectors`

**Seen at ccfae1d** (simulator): "it was offered, and accepted in good time: k: refunded, withdrawn"; 1 of 1 run, 0.1 s. A crash 1 s later passes.

**How it shows.** The receiver's wallet loses power just as it lists an offer whose hops locked in parallel. A connector goes down too. The customer tries to accept with 14 s to spare, and the payment is refunded on every hop.

**Promise broken.** wallet.md: an offer "outlasts the wallet's disk and the connectors". threat-model.md lists this defect under "Known gaps".

**Cause.** `makeOffer` (`receive.go`) announces and lists the offer in the round in which `keepConsents` sends `Offered`. If that command dies with the process, the consents are nowhere, and only the connectors can give them again.

**A way to fix it.** Announce and list an offer that waits for a customer only when `Offered` has committed. That adds one commit to such offers, and none to automatic ones. Decide what a refused `Offered` means, and let a `Withdraw` still succeed during the wait. Not tried.
