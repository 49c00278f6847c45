# 2621. A pooled receiver is credited twice if every ledger of a payment is restored, and its order is repeated

- State: open
- Class: A
- Takes: restores of both ledgers that lose every hop, and a sender whose account is on its ledger
- Found by: a review
- Tests: `TestAnOrderThatBothLedgersLoseIsNotCreditedAgain`

**How it shows.** The payment is forgotten everywhere but in the receiver's core, so the repeat is a new payment, and is credited. The mirror then differs from the pool by the first credit, and `RelayBankDiffers` fires.

**Cause.** The fix of [2330](2330-credited-twice-after-restore.md) goes by the order's key, which a receiver's wallet is not told.

**A way to fix it,** not tried. The letter could carry a tag that the sender's wallet derives from the key, under a secret that outlasts its changes of key.
