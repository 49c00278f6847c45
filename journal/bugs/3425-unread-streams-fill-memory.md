# 3425. Event streams that the provider does not read fill its wallet's memory

- State: fixed
- Class: E
- Takes: hundreds of unread streams under the provider's token
- Found by: an independent trial
- Tests: `TestTheProvidersUnreadStreamsShareOneBound`

**How it showed.** 300 such streams took a wallet from 120 to 522 MB in 20 s. With 30,000 payments in 6 s, they took it from 80 to 1,821 MB.

**Cause.** Each could fall 262,144 events behind, and nothing bounded their number.

**The fix.** The provider's streams share a backlog of 1,048,576 events, and one that is over its share drops its backlog at once. It may have 1,024 open. The same 30,000 payments then took the wallet from 87 to 219 MB, in one run. It was not tried under a cap on memory.

**What it costs.** With more than four streams, each is cut off sooner, and must resume, as `Follow` and an `EventSource` do. With 300 that is at 3,495 events.
