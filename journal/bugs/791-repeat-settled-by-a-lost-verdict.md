# 791. An order that is repeated after both ledgers are restored is settled by the lost payment's verdict

- State: fixed
- Class: A
- Takes: an operator's act
- Found by: a tester of the operator's tools
- Tests: `TestARepeatedOrderIsANewPaymentOnlyIfBothLedgersHaveLostIt`, `TestAConfirmedPaymentIsPaidOnceOnEveryHopAfterARestore`, `TestARepeatFindsAPaymentOfALaterAttemptOnAnotherRoute`, `TestARepeatIsANewPaymentIfEveryHopIsLost`, `TestARestoredLedgerTakesNoPaymentUntilEveryConnectorHasReported`

**How it showed.** Both ledgers were restored under load, and senders repeated their orders. A few were charged and told `paid`, with a valid receipt, and their receivers got nothing.
The last release did that in one run of two. [Bug 790](790-slot-voided-after-a-restore.md) made it certain for payments in flight.

**Promises broken.** P1, P6, P16 and P17. The ledger's guide said that a repeat is a new payment.

**Cause.** The nonce came from the slot, the order and the deadline. So a repeat with a deadline of its own had the lost payment's ID, and the old verdict executed its first escrow whether or not a second was made.

**What we tried first.** We put the time into every nonce. But if only the sender's ledger is restored, the old ID is what repays the connector.
In that case, on real processes, 10 of 12 lost orders paid their receivers twice, and all 12 cost the connector its payout. With the old ID all 12 had ended right. We dropped that.

**The fix.** A ledger [tells its wallet of its skips](667-wrong-cursor-inside-a-skip.md). If an order's own deadline is early enough for it to have come before the last one, the wallet probes the receiver's ledger for the last hop before it locks anything (`send/recall.go`).
If that is held or executed, the attempt keeps its terms. If that ledger says otherwise, it gets a new nonce and is planned again. A wallet that has yet to hear from its ledger asks too.
The slot is the same either way, and is filled once, so a wallet that has restarted or lost its disk still cannot pay a key twice.
The fixes of bugs [794](794-repeat-after-two-skips.md) and [840](840-repeat-is-prompt.md) have since changed how that nonce is made, and what is asked.

**What it costs.** After a skip, an order with a deadline of its own that falls within about an hour of it takes one read of the receiver's ledger, and usually a second round of proposals. With no answer, or beyond its sender's share of probes, it asks again 0.75 s later ([bug 793](793-silence-pays-a-repeat-twice.md)). No format changes.

**What remains.** The sender's ledger must be of a release that tells of its skips. If the receiver's ledger is restored only after the probe, it loses that payout as it loses any other: see bugs [792](792-held-in-one-backup-only.md) and [830](830-lost-payout-not-made-again.md).

**The tests.** Both fail without the fix. On real processes, 18 orders in each of three set-ups, one of which restores only the sender's ledger, ended as they did with the fix of bug 790 alone.
In one run under load, with repeats, no order that was locked after the restores was charged and not received.
As before, some repeats paid their receivers twice, as those with no deadline of their own do: 22 in that run, against 4 to 33 in runs without the fix.

**Since then,** [reconciling](../reconciling.md) has replaced this fix, and its tests.
