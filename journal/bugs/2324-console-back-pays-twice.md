# 2324. In the console, Back and a second try pay twice, and an order that waits is in no list

- State: fixed
- Class: A
- Takes: a connector that is down
- Found by: an independent trial
- Tests: `TestAWaitingOrderIsListedAndOwnsItsKey`, `internal/console/browser/run`

**How it showed.** This is finding F24, on the unchanged programs of 4ac16274. In the console, Back and a second try pay twice. A waiting order is in no list, nor in `relay history`.

**Cause.** There were two. Every list was drawn from the ledger's changes, and an order that waits for its route has only a row, so no call could list it. And the console forgot an order once it was `pending`, but kept what had been typed, so Back showed a form that looked unsent.

**The fix.** `GET /v1/payments` lists the orders that have been answered and have not ended, and the wallet confirms its term before it answers. `relay history`, the console's Payments and an account's page show them.
The form is emptied once its order is taken, and the state of that payment stands above it. While the sender has a payment under way to the same receiver, Pay needs a tick that this is another.

**What was not chosen.** Keeping the form shut until the order ends would not help in a second tab, and would stop a clerk for up to an hour. Putting pending orders into `history` would break its cursors, and callers that add it up.

**Cost.** One new call, which passes once over the wallet's payments in flight. A quote in the console makes two more reads.

**Its trial** found that a second tab with an older quote needed no tick, so the list is now read again at the click. `relay history` also dropped a waiting order whose key a deposit had too; it now compares only orders.
