# 790. After both ledgers are restored, a connector voids the slot that the repeated order needs

- State: fixed
- Class: A
- Takes: an operator's act
- Found by: a tester of the operator's tools
- Tests: `TestTheSlotOfAPaymentThatBothLedgersHaveLostIsLeftForItsRepeat`, `TestAForwardIsRedoneIfARestoreHasLostOnlyItsOutgoingEscrow`

**How it showed.** Atomic orders with deadlines of their own were accepted while the receiver's ledger was down. Both ledgers were restored from before them, with the connector running, and the senders repeated the orders.
Each sender was charged and told `paid`, and no receiver got anything: 8 orders of 8, in 4 runs of 4 on real processes. Repeats with no deadline of their own were refunded as `stalled`.
The last release, whose guide has connectors restarted, paid them all. This came with the fix of [bug 562](562-running-connector-after-a-restore.md).

**Promises broken.** P1, P6, P16 and P17.

**Cause.** A forward whose outgoing escrow was lost, and whose incoming one was no longer held, was given up, and that voids the onward slot. The repeat has the lost escrow's ID, and so needed that very slot.
It also had the lost payment's ID, so the old verdict charged the sender all the same. That is [bug 791](791-repeat-settled-by-a-lost-verdict.md).

**The fix.** The connector reads the slot, and if that is empty it forgets the forward, as a restart would. A void is needed only before a hand-back, and there is nothing to hand back.
The same goes for an older escrow whose own ledger is set back while the connector waits to take it up. If that ledger shows the escrow again, it is taken up anew.

**What it costs.** One more read for each forward that is made again. The sender's wallet is no longer told `ledger_slow` for a forgotten one.

**What remains.** A `Prepare` that is already waiting still [turns into a `Void`](652-prepare-for-a-lost-escrow.md), since a copy may have left. A repeat of that order finds its slot spent.

**The tests.** The first fails without the fix, in each of three orders of events. The second used to expect the `Void`, and now expects no command.
The case that first showed it was rerun with either ledger restored first, and with lone replicas. All 12 orders were paid in full, in one run each.
