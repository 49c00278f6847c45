# 94. A lying ledger can exhaust a connector's memory, and close its pairs between other ledgers

- State: open
- Class: D
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestALedgerThatSaysWeHaveForwardedCannotExhaustOurMemory`, `TestALedgerThatSaysWeHaveForwardedCannotCloseOurOtherPairs`, `TestALedgerThatWeNeverUsedCannotCloseAllOurPairs`

**Seen at ccfae1d** (unit test): "a round of made-up escrows took 439 MB, and the next took 439 more"; an honest proposal from A to B is answered "over_limit". All 5 attacks fail, 1 of 1, 12 s in all. Controls pass.

**How it shows.** Ledger X says that the connector has already forwarded escrows there: it shows both ends, or answers each `Void` with a prepared escrow. Memory grows without end, and payments between A and B are refused. X needs no pair: parked cents whose letters name X make a starting connector ask it, and that room stays taken after they are refunded.

**Promise broken.** threat-model.md: a ledger cannot cost a connector "a payment between two others, or more than a bounded part of its memory".

**Cause.** `adopt` and `carry` (admit.go) call `room.take` without `fits`, trusting that the payment was once admitted. That rests on one ledger's word, the room is shared by all pairs, and only that ledger can end the forward. `incomingChanged` opens any ledger that an old letter names.

**A way to fix it.** Charge adopted forwards to a budget of the outgoing ledger, not the shared room, and drop those beyond it. Tried, at 200 MB: all pass. Mind that a restarted connector then admits a full room on top of what it carries, which weakens `maxExpiring`.
