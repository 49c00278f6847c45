# 97. One parked cent that names a silent ledger keeps a restarted connector from ever reporting that it has drained

- State: open
- Class: D
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestACentThatNamesASilentLedgerDoesNotKeepUsFromDraining`

**Seen at ccfae1d** (unit test): "a day after the cent was refunded, it has no escrow on any ledger, and says that 1 are under way"; 1 of 1, under 0.1 s. The control passes.

**How it shows.** A cent is held for the connector when it starts. Its letter names a ledger with which there is no pair, and which is down. `under_way` stays at 1 after the cent's refund, so `relay admin drained` cannot succeed. Another restart clears it, and no money is at stake.

**Promise broken.** guides/connector.md, "Drain and leave"; `under_way`: "It may leave at zero".

**Cause.** `incomingChanged` (forward.go) opens the ledger that an old letter names, and tracks a forward that waits in `whenRebuilt`. Only that ledger's answer can end it: `changed` (account.go) ignores an incoming escrow that settles.

**A way to fix it.** End a forward to a ledger that is not one of our venues when its incoming escrow settles, since nothing is left to claim. Tried: this test passes, and so does `TestALedgerThatWeNeverUsedCannotCloseAllOurPairs`. Also drop its waiting closure and its open requests, which `underWay` counts.
