# 49. A wallet that is catching up says that a payment is paid, and then says that it is pending

- State: open
- Class: B
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAPaymentThatWasReadAsPaidIsNeverPendingAgain`

**Seen at ccfae1d** (simulator): "the payment was read as paid, and a later call says pending"; 1 of 1 run, 4 s. With no backlog it passes.

**How it shows.** A wallet is cut off from its ledger while a payment is paid, behind 6,000 other changes. As it catches up, a read says `paid`. A repeat of the order 2 ms later says `pending`. No money is at risk, and it mends itself when the stream arrives.

**Promise broken.** promises.md 7: "a final answer (paid, refunded, refused) never changes".

**Cause.** The two answers have different sources. `Sender.Payment` (`read.go`) asks the ledger, and does not tell the payment in memory what it found. `Sender.Pay` answers a repeat from `p.saved`, which only the stream moves.

**A way to fix it.** When a read finds a final state, keep it with the payment, and answer its waiters from that. Tried in a rough trial: this test, the package's and the simulator's pass. `Trace` and `History` can also show a final state first. To cover those too, answer every repeat by a read of the ledger.
