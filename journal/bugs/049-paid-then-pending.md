# 49. A wallet that is catching up says that a payment is paid, and then says that it is pending

- State: fixed
- Class: B
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAPaymentThatWasReadAsPaidIsNeverPendingAgain`, `TestRepeatsThatWereGivenUpMakeNobodyBusy`

**Seen at ccfae1d** (simulator): "the payment was read as paid, and a later call says pending"; 1 of 1 run, 4 s. With no backlog it passes.

**How it showed.** A wallet is cut off from its ledger while a payment is paid, behind 6,000 other changes. As it catches up, a read says `paid`. A repeat of the order 2 ms later says `pending`. No money is at risk, and it mends itself when the stream arrives.

**Promise broken.** promises.md 7: "a final answer (paid, refunded, refused) never changes".

**Cause.** The two answers have different sources. `Sender.Payment` (`read.go`) asks the ledger, and does not tell the payment in memory what it found. `Sender.Pay` answers a repeat from `p.saved`, which only the stream moves.

**The fix.** Only the call that begins a payment is told `pending` from memory. Any other call that would be, a repeat or a read that had to wait, now reads the ledger (`Sender.readFor`).
So it cannot be behind a read, a trace or a page of history that came before it.

**What it costs.** A repeat of an order that is still pending takes one read of the ledger, and waits if the ledger is out of reach.

**The tests.** The test failed as above, and passes.

**What a tester of the fix found.** The first form made one read for each repeat. While the ledger was paused, those that had been given up filled the account's room for reads, and repeats were told `busy`.
Now a payment has one read at a time, and repeats wait for it as other waiters do. The second test failed on the first form, and passes.
