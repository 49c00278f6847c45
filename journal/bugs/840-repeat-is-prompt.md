# 840. After the sender's ledger is restored, a repeat that differs only in being prompt pays its receiver twice

- State: fixed
- Class: A
- Takes: an operator's act
- Found by: a tester of the fix of bug 791, and a tester of the core
- Tests: `TestAConfirmedPaymentIsPaidOnceOnEveryHopAfterARestore`, `TestARepeatFindsAPaymentOfALaterAttemptOnAnotherRoute`, `TestARepeatIsANewPaymentIfEveryHopIsLost`, `TestARestoredLedgerTakesNoPaymentUntilEveryConnectorHasReported`

**How it showed.** 900 atomic orders with deadlines of their own were paid. The sender's ledger alone was restored, and they were repeated, on the same route.
On real processes 57 were finished, 133 paid their receiver a second time, and 710 were refused as `busy`. The connector bore the 843. It was so before the fix of [bug 791](791-repeat-settled-by-a-lost-verdict.md) too.

**Promise broken.** The ledger's guide: such a repeat "pays the receiver once".

**Cause.** A payment's ID covers whether it is prompt, and which connectors lock early. Those come of what the wallet has lately learnt, and not of the order.
None of the lost payments was prompt. The restarted wallet asked the receiver's, heard that the account accepts automatically, and made the later repeats prompt. So it asked about an ID that had never existed. All 133 were prompt, and none of the 57.

The refusals had another cause. An atomic repeat with the lost payment's ID waits for its deadline, since its verdict has come and gone. The wallet took that for overload, and narrowed its window.

**The fix.** The wallet asks about the lost payment both as prompt and not, and with no early connector, all, all but the first, or those that it would choose now. It takes the terms of whichever the receiver's ledger has, and sends no `Lock`.
A repeat that has found its payment gives up its place in the window.

**What it costs.** For about an hour after a skip, an order with a deadline of its own sends 2 probes if it is universal, and 4 to 8 if it is atomic. It sends as many again for each earlier skip in that hour.

**What remains.** As the guide says, a repeat on other terms is a new payment. That includes another route, mode or committee, and a lost payment that was paid only at its second attempt: see [bug 844](844-repeat-cannot-find-its-payment.md).
An atomic repeat that has found its payment is `pending` until its deadline, and is then `paid`.

**The test.** It fails without the other guesses, and without the change to the window. In the case that first showed it, all 900 are now finished and none is paid twice.
The tester of the core also saw it with a prompt payment whose repeat was not, and with universal ones while the receiver's ledger was down. None of that tester's set-ups now pays twice.

**Since then,** [reconciling](../reconciling.md) has replaced this fix, and its tests.
