# 1101. On a starved wallet, an acceptance of a payment to a bill waits for the wallet's round

- State: open
- Class: E
- Takes: an overloaded machine
- Found by: a developer
- Tests: `TestAnAcceptanceForABillDoesNotWaitForALongRound`

**How it shows.** While one round of the wallet's core lasts for seconds, a customer's acceptance of an ordinary offer is signed and sent by the API itself. One for a bill now waits, and near its deadline the payment is refunded. No money is lost.

**Cause.** This came with [Open Payments on rows](../open-payments-on-rows.md). The offer's room in its bill must be committed before the wallet signs, or two processes could each fill the bill, and commits go through the core.
The release before synced that room to its own disk, which needed no round.

**A way to fix it.** Keep rounds short, by admitting less. A second path to the ledger for rows would also do it, but would be a second writer under one term.
