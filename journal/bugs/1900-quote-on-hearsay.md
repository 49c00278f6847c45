# 1900. A quote through a sleeping connector has an old price, and is refused as `not_firm` though the connector is firm

- State: fixed
- Class: B
- Takes: plain use, in a network of more than 384 connectors and wallets
- Found by: an independent check
- Tests: `TestAQuoteThroughSleepingConnectorsCanBeFirm`, `TestAQuoteThroughSleepingConnectorsHasTheirOwnPrices`

**How it showed.** In the simulator, four connectors held their prices for a minute. A quote with `firm_ms` of 30 s was told that no route's connectors do.
After seven quick changes of their fees, a plain quote was 126, where the route cost 132.

**Cause.** A quote was priced at once, by hearsay. Only a linked connector counted as firm, and only a quote that succeeded woke its connectors, so a repeat was refused too.

**The fix.** A quote wakes its route, waits for those connectors' own listings, and is priced again. One that does not answer is left out.
After four routes it is given by hearsay, and is not firm. If it had to be, the answer is `unavailable`.
