# 67. At a busy wallet the stream of events never opens, so receivers hear of offers late or not at all

- State: fixed
- Class: E
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAStreamOpensAtAWalletWhoseRoundsAreLong`

**Seen at ccfae1d** (real nodes in one process): "in 15 s the application was not shown the offer that waits for it; its stream broke 4 times: … the wallet has fallen silent"; 2 of 2 runs, 21 s. The control, with rounds of 300 ms, passes.

**How it showed.** A wallet's rounds take about a second, as after a power cut on a shared machine. It answers other calls, but each try at `/v1/events` times out. In the `blackout` bench that happened at 21 of 40 wallets, up to six times each. Row 82138's escrow came 9 s before its deadline, and its offer was shown 1.5 s before. The accept was then too slow (bug 64).

**Promise broken.** openapi.yaml: "A comment line comes every second. Treat three seconds of silence as a break."

**Cause.** `events` (events.go) visits the core four times, one after another, before it writes a byte: `CountOffers`, `Offers`, `Cursor`, and `Ended` in `replay`. Each visit waits for a new round. The client gives up after 3 s, and its next try begins from nothing.

**The fix.** A stream sends heartbeats from its start, and visits the core once before it shows the open offers. Only a customer with over 40 open offers takes a second visit, since it pays for the list first.

**What it costs.** A refusal that comes after the first heartbeat can only end the stream. A list of up to 40 offers is now covered by the cost of the call.

**The tests.** Without the fix the stream broke 4 times in 15 s, with rounds of 1.1 s. With it the test passed 5 runs of 5. The `blackout` bench was not run again.
