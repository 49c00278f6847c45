# 480. A connector that runs on through a ledger's restore closes its pair, and misses other payments' claims

- State: fixed
- Class: A
- Takes: an operator's act
- Found by: a tester of the fixes
- Tests: `TestAForwardsClaimNamesItsPayment`

**How it showed.** A universal offer was waiting when the sender's ledger was restored. Before the connector was restarted, the customer repeated the order, and the receiver accepted the old offer. The connector logged that a ledger had lied, paid out 500 for another payment, and never claimed it. The fix of [bug 380](380-repeated-order-after-restore.md) had covered only a connector that restarts.

**Cause.** The connector still had the old forward, and claimed its escrow's ID, which the ledger had given to the repeated order. That claim named no payment, so the ledger took it for a forgery.

**The fix.** Every claim of a connector names its payment. The ledger refuses this one as `not_found`, and the pair stays open.

**What it costs.** A claim is 32 bytes longer. The field is one that the last release reads. The payment that the restore lost stays lost.

**The tests.** The test failed without the fix, and passes with it. On real processes the other payment went unclaimed in four runs of four before the fix. After it, that payment was paid on both sides and the pair stayed open, in three runs of three.
