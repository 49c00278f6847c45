# 1259. A key may pay twice if its lost payment has no stub, and no break is listed before the ledger opens

- State: fixed
- Class: A
- Takes: a restore of the sender's ledger, a payment with no readable stub, and either a second lost ledger or a payment still in flight
- Found by: reading, while fixing bug 1257
- Tests: `TestALapsedFirstHopWithNoStubIsNotTriedAgainWhileItsLastIsInDoubt`, `TestAKeyWhosePaymentIsInFlightWithNoStubDoesNotPayAgain`, `TestAKeyWhoseOnlyHopIsFarAwayWithNoStubDoesNotPayAgain`, `TestAKeyWithNoStubDoesNotPayAgainIfASecondLedgerIsLostBetweenTwoReports`, `TestAKeyWhoseSlotIsFilledInTheBackupDoesNotPayAgain`, `TestAKeyWhoseConnectorsLockedEarlyWithNoStubDoesNotPayAgain`, `TestALedgerOpensWhenAPaymentWithNoStubEndsUnpaid`

**How it showed.** [Bug 1257](1257-no-stub-pays-twice.md)'s fix keeps the ledger shut for a break, and there was none if the first connector's payout was still held, or was lost with the second ledger.
The ledger opened, and a repeat paid the receiver 200 for an order of 100. The stories show that in both modes, and for four ways to lack a stub: lost key files, a long order,
a payment from before the upgrade, and a stub that its origin cannot open. The last was not known, and neither was the loss of the second ledger between two connectors' reports.

Where the backup held the universal first hop, the ledger opened and that escrow lapsed. The key did not pay again in the story, since the wallet first reads the receiver's ledger.

**Cause.** Only a stub names the key, and only an executed payout of the first connector's made a break on the sender's ledger.

**The fix** is one rule, in `connector/reconcile/keys.go`. Every hop but the first is a connector's payout. If a payout stands, has no stub that its origin reads, may be from the restored ledger, and has no incoming hop that stands,
its payer lists it there as `untraced`. It does so whether or not it trades there, and whether the payout is held or has executed. It takes the break back if the payout is refunded, or its incoming hop returns.
A connector that passes over a payout because the hop before it stands reports only provisionally, and looks again once every connector has reported.

A frozen hop counts as one that stands. We first kept the ledger shut for a frozen first hop too, and then a backup of the last release with a universal payment under way did not open by itself.
That ledger has the key, so it is for the wallet not to try again. It did, if the receiver's ledger had lost the last hop too. It now makes no further attempt after a lapse while that hop is in doubt.

To list every hop without a stub would have needed no second look. But a hop from before the upgrade does not name its origin, so the operator would have had every payment in the network to look through.
To put off the report while a payout is held would have kept the ledger shut with nothing on its list to say why.

The ledger still pays a repeat again after its operator's waiver, as after any waiver.
