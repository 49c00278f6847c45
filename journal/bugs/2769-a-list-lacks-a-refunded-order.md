# 2769. After a takeover, the list of pending orders lacks one that is between attempts

- State: fixed
- Class: B
- Takes: a wallet's restart or takeover
- Found by: an independent trial
- Tests: `TestTheOrdersUnderWayAreNotListedUntilTheRefundedOnesAreTakenUp`

**How it showed.** For about a round trip to the ledger, `GET /payments` answered without an order whose first attempt had been refunded.

**Cause.** The wallet counted itself as resumed when it had read its history, though it was still asking for each refunded order's latest slot.

**The fix.** The list waits for those reads too.

**Cost.** It is `unavailable` for that round trip longer.
