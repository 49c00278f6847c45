# 5131. A stalled connector loses a universal payment if the receiver's wallet dies just after claiming it

- State: fixed
- Class: A
- Takes: a connector that is stalled beyond its gap, and a crash of the receiver's wallet at one moment
- Found by: a review of the fix for G13
- Tests: `TestAnOriginClaimsThoughTheReceiversWalletDiedBeforeTheNewsOfItsClaim`

**How it shows.** This is what [bug 5130](5130-a-restarted-origin-claims-too-late.md) had left. In the simulator a connector is paused, and the receiver's wallet is killed between its claim and the news of it. That wallet is back a second later, with some ten seconds to spare. Nobody claims the first hop, so the sender is refunded, and the connector has paid the receiver.
The stall is beyond the bounds that promise 2 assumes, as in [bug 2406](2406-a-starved-connector-loses.md), but this loss could be prevented.

**Cause.** A receiver's wallet makes the spare signature when it hears that its claim has executed. One that dies first never does, and the origin does not ask the last ledger, which has the signature.

**The fix.** The origin asks the last ledger itself, whenever it would ask for a spare. A `Sighting` of a universal last hop that has executed shows its origin the signature. That answer is the ledger's own word, so it needs no other proof.
The origin also asks when half of the gap is left, if the spare that it was shown may have been false, and when it seeks a signature after a restore.

**Not chosen.** The receiver's wallet could have read the escrow when it was asked. That would not help while it stays down.

**A mistake on the way.** At first the ledger showed the signature of a hop that had been put back after its expiry. `TestALateSignatureChargesNobodyButOnTheOperatorsWord` then had a sender charged on a late signature. Such a hop dates nothing, and is now left out.

**Cost.** A late payment whose origin has no spare costs one more probe. One that goes well costs nothing.

**Why it was missed.** The promise excepts a stall beyond the bounds, so our checks excuse any loss in one.
