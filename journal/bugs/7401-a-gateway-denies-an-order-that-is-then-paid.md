# 7401. After its database is restored, a gateway rejects a payment that is then paid

- State: fixed
- Class: A
- Takes: a gateway's database is restored or lost while an approved order has yet to lock
- Found by: an independent trial
- Tests: `TestAnApprovedOrderThatHasYetToLockOutlivesTheDatabase`

**How it showed.** A hub's pacs.008 was approved, and waited while the receiver's provider screened it. The gateway died with its database. The hub's pacs.028 then got `RJCT AG09`, so it freed its debtor's money. The wallet paid the order, and a second pacs.028 got `ACSC`.

**Cause.** A gateway caught up by `GET /v1/payments`, which lists only the orders that have been answered. An order has neither a slot nor a row at first, and never gets a row if its caller has gone. The wallet carries it on all the same.

**The fix.** The gateway reads `GET /v1/bank/orders`, which has every order of a pooled account that is in the wallet's memory. An order is there before its reserve is sent, so none that an earlier term approved is missing.

We did not add such orders to `GET /v1/payments`, since a customer would be shown an order that a crash can lose, or that turns out to be a repeat. Nor did we have the wallet drop an order whose caller has gone: a caller's machine can die without closing its connection.

**Cost.** The wallet's API has one more call.

**Why it was missed.** The simulator, `lab/life` and `lab/check` run no gateway, and the audit sees a sound payment. In `lab/hubs`, the payment that was under way at the loss had locked already, and under load an order waits for only a few milliseconds.
