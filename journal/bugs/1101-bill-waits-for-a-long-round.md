# 1101. On a starved wallet, an acceptance of a payment to a bill waits for the wallet's round

- State: open
- Class: B
- Takes: an overloaded machine
- Found by: a developer
- Tests: `TestAnAcceptanceForABillDoesNotWaitForALongRound`

**How it shows.** While one round of the wallet's core lasts for seconds, a customer's acceptance of an ordinary offer is signed and sent by the API itself. One for a bill now waits, and near its deadline the payment is refunded. No money is lost.

**Cause.** This came with [Open Payments on rows](../open-payments-on-rows.md). The offer's room in its bill must be committed before the wallet signs, or two processes could each fill the bill, and commits go through the core.
The release before synced that room to its own disk, which needed no round.

**A way to fix it.** Keep rounds short, by admitting less. A second path to the ledger for rows would also do it, but would be a second writer under one term.

Committing the room when the offer is first shown, so that the API could sign by itself, was worked through and not built. The next process could not tell whether such an offer had been signed for, and would have to keep its room.
So after any restart a stranger's unanswered offer would have the true payer's declined, which breaks the same promise with no overload. Each stranger's offer would also cost a write.

There has been no time for a further attempt.

**With credits that follow the beat.** Its test still fails. Only a replica's rounds are bounded by the clock.

**At the last check.** It is not closed. Its test failed again.
