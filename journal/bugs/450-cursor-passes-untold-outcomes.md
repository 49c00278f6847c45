# 450. A stream's cursor passes outcomes that it has not told, so a client that resumes never hears of them

- State: fixed
- Class: B
- Takes: an ordinary fault
- Found by: a tester of the clients
- Tests: `TestNoEventsCursorPassesAChangeThatIsYetToBeTold`

**How it showed.** A receiver's wallet was paused for 2.5 s under load. An `offered` event then had a higher cursor than hundreds of `paid` events that followed it, and a client that resumed from there missed 183 of them. It showed in 3 runs of 3 on real processes, and only since the fix of [bug 52](052-history-rewritten.md).

**Cause.** A ledger sends some changes ahead of their turn, so an event's cursor is held to the stream's. But the stream's cursor moves to the end of a whole message before the wallet has looked at any of it. Bug 52's fix made it common for such an offer to be told at the start of a message. One that was early within a single message had the same effect.

**The fix.** Each change in a message holds the cursor until the wallet comes to it.

**What it costs.** Two small allocations for each change. It was not measured.

**The tests.** The test fails without the fix. The tester's script was rerun once, and none of 28,563 outcomes was passed over.
