# 3580. A quote gives a fed price after it has ended, if its connector has hung

- State: fixed
- Class: B
- Takes: a connector with fed prices that is frozen, cut off or down
- Found by: an independent trial
- Tests: `TestAFedPriceIsNotQuotedAfterItsEndThoughItsConnectorHasHung`

**How it showed.** With its connector frozen, a price was still quoted 6 s after its end. The test's was quoted for three minutes, until the test gave up.

**Cause.** Only the connector knew when a fed price ends, and wallets waited for it to withdraw the pair.

**The fix.** `Limits` says how much longer each fed price lasts, and a wallet quotes none beyond that. It is a length of time and not a date, so the two clocks need not agree.
