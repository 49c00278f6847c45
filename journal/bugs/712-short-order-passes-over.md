# 712. A ledger's pause during a short order has an honest connector passed over

- State: open
- Class: E
- Takes: an ordinary fault
- Found by: a developer of the wallet
- Tests: `TestOnePauseDuringAShortOrderHasNoConnectorPassedOver`

**How it shows.** This is what remains of [bug 677](677-pause-within-bounds.md). An order has only a few seconds, and a ledger pauses within its bounds for longer than the connector's leeway.
The wallet names nobody, but calls the attempt off and avoids the hop, so quotes are dearer for a while. It was shown with the wallet's code alone.

**Promise broken.** protocol.md: "a short pause costs it nothing".

**Cause.** When the ledger wakes, the wallet cannot yet tell a stalled connector from one whose command is queued. To wait and see would leave the order too little time for another route.

**What was tried.** To wait all the same had short orders fail while a ledger kept pausing. That was [bug 710](710-breaks-shield-a-stall.md), and was worse.

**A way to fix it.** The wallet could go round at once, but stop avoiding the hop if the connector's escrow appears within a leeway of the break.
The test would then have to look at the avoidance. As it stands it asks the opposite of `TestBreaksLeaveAnOrderTimeForAnotherConnector` for the same input, so no wallet can pass both.
