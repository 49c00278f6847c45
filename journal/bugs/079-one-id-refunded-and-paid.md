# 79. A hostile wallet can have a merchant told that one incoming payment was both refunded and paid

- State: open
- Class: B
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestAnIncomingPaymentHasOneFinalState`

**Seen at ccfae1d** (unit test): "the customer is told that one payment ID has ended as: [refunded paid]"; 1 of 1 run, 0.01 s. With one escrow it passes.

**How it shows.** Another wallet makes two universal escrows with the same terms to our customer. Ours claims one and hands back the other, and announces both ends under one ID. The balance is right. A merchant that keeps one state for each ID may record a paid payment as refunded.

**Promise broken.** promises.md 7, in spirit: "a final answer … never changes".

**Cause.** An incoming payment's ID is that of its terms, which a sender can use again. `Receiver.Changed` (`receive.go`) announces the end of any escrow whose letter opens, even one that it turned away and never offered.

**A way to fix it.** Remember the escrows that were turned away, and announce no refund for them. Not tried. `View` has the same fault in the history, where the wallet has no memory. To mend that too, give each incoming event its escrow's ID, and say that this is what ends only once.

**A lead, from reading only.** Open Payments remembers ended offers by their payment's ID, since bug 295. A twin escrow that is refunded first may therefore have the true offer to a bill refused as `not_found`.
