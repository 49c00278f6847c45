# 2599. The list of payments under way lacks waiting orders just after a start or a restore

- State: fixed
- Class: B
- Takes: a restart, a takeover or a restore
- Found by: an independent trial
- Tests: `TestTheOrdersUnderWayAreNotListedUntilTheKeptOnesAreTakenUp`

**How it showed.** Just after a takeover, `GET /v1/payments` answered with none, while ten orders waited and were later paid. After a restore, an order whose row had been lost was missing too.

**Cause.** An order was listed only while the wallet knew that its row stood, and the list did not wait for that to be found out.

**The fix.** The list waits up to a second for the kept orders and the sweep of refunds, and is otherwise `unavailable`. An order that was listed before a restore stays so until it ends.

**Cost.** The list is unavailable for as long as the sweep after a start takes.
