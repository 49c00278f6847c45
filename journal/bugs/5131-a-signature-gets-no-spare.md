# 5131. A stalled connector loses a universal payment if the receiver's wallet dies just after claiming it

- State: open
- Class: A
- Takes: a connector that is stalled beyond its gap, and a crash of the receiver's wallet at one moment
- Found by: a review of the fix for G13
- Tests: `TestAnOriginClaimsThoughTheReceiversWalletDiedBeforeTheNewsOfItsClaim`

**How it shows.** This is what [bug 5130](5130-a-restarted-origin-claims-too-late.md) has left. In the simulator a connector is paused, and the receiver's wallet is killed between its claim and the news of it. That wallet is back a second later, with some ten seconds to spare. Nobody claims the first hop, so the sender is refunded, and the connector has paid the receiver.
The stall is beyond the bounds that promise 2 assumes, as in [bug 2406](2406-a-starved-connector-loses.md), but this loss could be prevented.

**Cause.** A receiver's wallet makes the spare signature when it hears that its claim has executed. One that dies first never does, and the origin does not ask the last ledger, which has the signature.

**The fix to try.** Have a wallet that is asked for a spare which it lacks read that escrow from its ledger. Or have the origin ask that ledger itself.

**Why it was missed.** The promise excepts a stall beyond the bounds, so our checks excuse any loss in one.
