# 3032. A wallet that is cut off posts an offer that has been declined

- State: fixed
- Class: B
- Takes: an endpoint that fails a try, and a takeover from a node that can still reach it
- Found by: an independent trial
- Tests: `TestAnOfferIsPostedLateOnlyByAWalletThatStillServes`

**How it showed.** `incoming.offered` came up to 4 s after the offer's decline or accept had been answered with 200. One run under faults had 19 such posts among 2,168.

**Cause.** A node tried an offer again until its own core said that it had closed. One that is cut off from its ledger never hears that.

**The fix.** Any try that is not made at once first has the ledger confirm the node's term, as a read of its rows does.

**Cost.** A round trip to the ledger before each such try, and none is made while the ledger is down.
