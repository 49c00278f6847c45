# 712. A ledger's pause during a short order has an honest connector passed over

- State: fixed
- Class: E
- Takes: an ordinary fault
- Found by: a developer of the wallet
- Tests: `TestOnePauseDuringAShortOrderHasNoConnectorPassedOver`

**How it shows.** This is what remains of [bug 677](677-pause-within-bounds.md). An order has only a few seconds, and a ledger pauses within its bounds for longer than the connector's leeway.
The wallet names nobody, but calls the attempt off and avoids the hop, so quotes are dearer for a while. It was shown with the wallet's code alone.

**Promise broken.** protocol.md: "a short pause costs it nothing".

**Cause.** When the ledger wakes, the wallet cannot yet tell a stalled connector from one whose command is queued. To wait and see would leave the order too little time for another route.

**What was tried.** To wait all the same had short orders fail while a ledger kept pausing. That was [bug 710](710-breaks-shield-a-stall.md), and was worse.

**The fix.** That order still goes round the connector at once. But if the connector had not had its leeway since the break, other orders keep using the hop. A connector is excused for one break, with all that it catches within 4 s, and not again until 10 minutes have passed without one. So a ledger cannot shield a staller.

We first excused any hop that a break had hindered. `TestAMissingHopIsBlamedOnlyIfItsLedgersShowThatItCouldHaveBeenMade` showed that this also spared one that had had ample time since.

The marked test asked that the order wait, which contradicted `TestBreaksLeaveAnOrderTimeForAnotherConnector`. It now asks, for the same input, which route the next order takes.

**Cost.** A staller whose ledger pauses keeps its traffic for up to 4 s longer, once in 10 minutes. The fix was not run on real processes.
