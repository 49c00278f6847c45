# 418. A receiver's wallet that stalls has an honest connector charged for the delay, and passed over for other ledgers too

- State: open
- Class: E
- Takes: a hostile member
- Found by: a review of the known gaps
- Tests: `TestAReceiverThatStallsCostsAConnectorNoPaymentsElsewhere`

**How it shows.** One wallet holds each payment to it for 400 ms, and those are all that a sender's wallet has lately sent by some connector. Within 15 s that connector is charged for the delay, for two to four minutes.
Payments to a third ledger then go by a dearer one, though within their `max_cost`.

**Promise broken.** P33 of [the list](../../lab/check/PROMISES.md): a wallet avoids a connector that is at fault, and blames no other.

**Cause.** A wallet times only the whole payment. It [charges](../choosing-by-delay.md) a connector whose payments are slower than those that it had no part in, and the receiver's wallet is not one of the parties that it judges. The charge then holds on every route.

**A way to fix it.** Not tried. Keep a charge to the destination at which it was earned, until the connector has been slow to a second, as penalties already do. Routes are found from one table of edges for all destinations, so that table and `penalties.json` would both change.
