# 430. A lone replica believes its machine's wrong clock on its own wallet's word, before distant connectors can answer

- State: fixed
- Class: A
- Takes: a rare fault
- Found by: a tester of the ledger
- Tests: `TestALoneReplicaHearsItsConnectorBeforeItBelievesItsWallet`, `TestALoneReplicaWaitsOnlyAMinuteForAConnectorThatIsGone`

**How it showed.** The machine of a lone replica and its wallet restarts with its clock a day ahead. Three connectors with right clocks are 80 ms away. The replica led, and refunded a held escrow early. The receiver accepted in time, and the connector lost 50,001.

**Cause.** The fix of [bug 243](243-lone-start-ahead.md) counted the clocks of those who had answered within 300 ms. After a start an answer takes three round trips, so the wallet was the only voter.

**The fix.** The wallet and every connector with an account now count *against* the leap until they answer (ledger/leap.go). A majority of them all ends the doubt at the next tick.
One that is silent drops out of the count after eight times the ledger's `message_ms`. A connector that is the payee of a held escrow which the leap would refund drops out only after a minute, since it may be down for a moment, and its downtime is not published.

**What it costs.** If half or more of those parties are down, a lone replica that starts over a minute after its last entry leads after 0.9 s at the usual bounds, in place of 0.4 s. If such payees are among them it waits up to a minute. No format changes.
As before, any leap is believed once it has lasted a second for each minute, whoever disputes it or is silent. [Bug 661](661-disputed-leap.md) has since made an exception for payees.

**The tests.** Without the fix the first says "it leads with the wrong time", both for a connector that is far away and for one that is down. The second bounds the wait.
In the case that first showed it, on real processes, the replica now says that its clock has leapt, goes on when that is put right, and the connector is whole (one run).
