# 2416. A return is refused as `no_original` though its original was paid

- State: fixed
- Class: B
- Takes: plain use; rare
- Found by: a review
- Tests: `TestAPaymentIsNotCalledUnknownWhileItsRecordMayBeOnItsWay`

**How it showed.** This is item K16 of a review of 4ac16274, which read the journal and ran nothing. A return is refused as `no_original` though the original was paid: once 22 ms after its sender was told, once after a restore, and twice untraced.

**Cause.** Untraced. Sources: journal/remittance.md.

**Traced.** The one after a restore fits [bug 2680](2680-a-return-while-reconciling.md). For the one after 22 ms, reading shows two causes. An automatic acceptance does not wait for its record, and a payment is found only by that. And an atomic verdict can reach the sender's ledger before the receiver's.
The test shows the first. The original runs were not replayed, so the two untraced cases are only presumed to be the same.

**The fix.** The wallet says `unavailable`, on which a return waits, while a payment's record may be on its way, while its accepted escrow is still held, and until a starting wallet has recorded what its last process left.

**Cost.** Such a call waits for up to 1.5 s before it is refused.
