# 94. A lying ledger can exhaust a connector's memory, and close its pairs between other ledgers

- State: fixed
- Class: D
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestALedgerThatSaysWeHaveForwardedCannotExhaustOurMemory`, `TestALedgerThatSaysWeHaveForwardedCannotCloseOurOtherPairs`, `TestALedgerThatWeNeverUsedCannotCloseAllOurPairs`, `TestALedgerThatSettlesNothingKeepsNoSharedRoom`, `TestWhatWasAdoptedCountsAgainstNewPaymentsToThatLedger`

**How it showed.** Ledger X said that the connector had already forwarded escrows there. Memory grew by 439 MB with each round of lies, and payments between A and B were refused as `over_limit`. X needed no pair: parked cents whose letters named it were enough.

**Cause.** A forward that was adopted on one ledger's word took the room that all pairs share, with no check, and only that ledger could end it.

**The fix.** Each outgoing ledger has a room of its own, which every forward to it takes. Only payments that this process has admitted also take the shared room, and they leave it when their incoming escrow settles. So a ledger that never settles, or never answers after a start, fills only its own. An adoption beyond the 200 MB that we could have carried is forgotten, which loses no claim. A void on a ledger that the letter does not name adopts nothing.

**What it costs.** After a restart the bounds on what a connector carries, and on what falls due in one second, hold for each outgoing ledger, and for all together only over new payments. Each incoming ledger still bounds what falls due there.

**The tests.** The first three are the cases that showed it. They failed without the fix, and pass with it. The others check that a ledger which settles nothing keeps no shared room, and that a restart gives a sender no second share.
