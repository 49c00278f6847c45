# 794. An order that was taken within an hour after one skip, and is repeated after a restore, pays its receiver twice

- State: fixed
- Class: A
- Takes: an operator's act, twice within an hour
- Found by: a tester of the fix of bug 791
- Tests: `TestAConfirmedPaymentIsPaidOnceOnEveryHopAfterARestore`, `TestARepeatFindsAPaymentOfALaterAttemptOnAnotherRoute`, `TestARepeatIsANewPaymentIfEveryHopIsLost`, `TestARestoredLedgerTakesNoPaymentUntilEveryConnectorHasReported`, `TestARepeatFindsALostPaymentThoughItsEraIsLostToo`

**How it shows.** The sender's ledger skips its cursors, as after a vouch or a restore. Within the hour, orders with deadlines of their own are paid. That ledger alone is then restored, and the orders are repeated.
Each sender is charged once and each receiver is paid twice, at the connector's cost: 12 of 12, in 3 runs of 3 on real processes. Before the fix of [bug 791](791-repeat-settled-by-a-lost-verdict.md), none was.
A repeat with no deadline of its own has always done the same, as the guide says.

**Promise broken.** The ledger's guide: such a repeat "pays the receiver once".

**Cause.** After the first skip the wallet cannot tell a new order from a repeat. It found nothing at the receiver's ledger, and took a nonce that was made from the time. The repeat asked only about the original terms.
An order that reached a starting wallet before it had heard from its ledger got such a nonce too, even if the ledger had never skipped.

**The fix.** The nonce is made from the ledger's latest skip (`send/recall.go`). No lost payment had that one, since every loss is followed by a skip, and a later process can make it again.
So a repeat asks about the original terms, and about those of each earlier skip that its deadline allows. A second restore may lose the first one's skip, so the wallet notes the last eight in `skips.json`.
A wallet that has yet to hear which skip is the latest waits for that. Its ledger now [makes the skip before it says that the stream is live](841-skip-waits-for-a-command.md).

**What it costs.** For about an hour after a skip, an order with a deadline of its own sends more probes, all at once: see [bug 840](840-repeat-is-prompt.md). It is no longer proposed twice. After several skips that can overload the wallet: see bugs [846](846-guesses-overload-the-wallet.md) and [847](847-guesses-grow-with-skips.md).
At a start, and in that hour after a failover, such an order waits until the wallet has caught up with its ledger, and up to 0.1 s more. `skips.json` is a new file, which earlier releases ignore, and the nonce has a new tag.

**What remains.** A repeat is a new payment if the lost one was made after a skip that both the ledger and the wallet's folder have lost, or that is more than seven skips back. So it is if the lost one had a nonce from the time, under the last release. That is [bug 844](844-repeat-cannot-find-its-payment.md).
A ledger that goes back with no skip, as with a snapshot of its machine, gives a repeat the lost payment's ID. That was so already, except in the hour after a skip: see bugs [843](843-going-back-soon-after-a-skip.md) and [845](845-going-back-unseen.md).
If it has lost a later skip that the wallet noted, the wallet can tell, and still makes the nonce from the time. No later repeat finds such a payment.

**The tests.** Each fails without its part of the fix. The first was marked as open. It now answers the wallet's real probes, has three skips, and checks too that a payment which both ledgers have lost gets new terms.
On real processes the case that first showed it paid none of 12 twice, in each mode. Nor did two restores from one backup, which paid all 12 twice without the fix.
We first noted the skips in `seen.json`. A wallet that stops just after its start never writes that, and the second test failed in 3 runs of 90 under load. With a file of their own it failed in none of 90.

**Since then,** [reconciling](../reconciling.md) has replaced this fix, and its tests.
