# 793. After the sender's ledger is restored, a pause of the receiver's has repeated orders paid twice

- State: fixed
- Class: A
- Takes: an operator's act and an ordinary fault
- Found by: a tester of the fix of bug 791
- Tests: `TestAConfirmedPaymentIsPaidOnceOnEveryHopAfterARestore`, `TestARepeatFindsAPaymentOfALaterAttemptOnAnotherRoute`, `TestARepeatIsANewPaymentIfEveryHopIsLost`, `TestARestoredLedgerTakesNoPaymentUntilEveryConnectorHasReported`

**How it showed.** Only the sender's ledger was restored. Twelve orders with deadlines of their own were repeated while the receiver's ledger paused for 2 s. All were paid a second time, at the connector's cost, in 2 runs of 2 on real processes. It was in no release.

**Promise broken.** The ledger's guide: such a repeat "pays the receiver once".

**Cause.** The fix of [bug 791](791-repeat-settled-by-a-lost-verdict.md) took 0.75 s of silence to mean that the receiver's ledger had lost the payment.

**The fix.** Only that ledger's answer gives an attempt new terms. Until it has one, the wallet plans again and asks again, up to the order's deadline.

**What it costs.** For about an hour after a skip, an order with a deadline of its own locks nothing while the receiver's ledger is silent.

**The test.** Its case "silent" used to expect new terms. It now expects the question again, and fails without the fix. On real processes none of the twelve was paid twice.
As in the last release, the six atomic ones were still pending 16 s later. They [wait for their deadline](840-repeat-is-prompt.md), and are then paid.

**Since then,** [reconciling](../reconciling.md) has replaced this fix, and its tests.
