# 418. A receiver's wallet that stalls has an honest connector charged for the delay, and passed over for other ledgers too

- State: fixed
- Class: E
- Takes: a hostile member
- Found by: a review of the known gaps
- Tests: `TestAReceiverThatStallsCostsAConnectorNoPaymentsElsewhere`, `TestAChargeSpreadsOnceAConnectorIsSlowToASecondLedger`

**How it showed.** One wallet holds each payment to it for 400 ms, and those are all that a sender's wallet has lately sent by some connector. Within 15 s that connector is charged for the delay, for two to four minutes.
Payments to a third ledger then go by a dearer one, though within their `max_cost`.

**Promise broken.** P33 of [the list](../../lab/check/PROMISES.md): a wallet avoids a connector that is at fault, and blames no other.

**Cause.** A wallet times only the whole payment. It [charges](../choosing-by-delay.md) a connector whose payments are slower than those that it had no part in, and the receiver's wallet is not one of the parties that it judges. The charge then holds on every route.

**The fix.** A charge applies only to the destination at which it was earned, until the party has been slow to a second, as with penalties. Prompt payments to other ledgers do not clear it.

**What it costs.** A connector that is slow to everybody may win a further 10 s of payments, to a second destination. A wallet keeps one more table of edges for each destination that has a charge of its own.
`penalties.json` has a new field, `only_to`. An earlier release ignores it, and applies the charge everywhere.
The stalling wallet can still move the payments to its own ledger onto a dearer connector, within their `max_cost`. By the time of whole payments, two ledgers' wallets that both stall cannot be told from a slow connector.

**The tests.** Both fail without the fix. The second also checks that the charge holds at its destination, and spreads when the connector is slow to another.
