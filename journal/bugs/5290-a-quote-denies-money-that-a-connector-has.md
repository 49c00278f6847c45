# 5290. For 20 s after a top-up, quotes say that a connector lacks the money

- State: open
- Class: B
- Takes: a top-up of a connector that has a payment open
- Found by: an independent trial (G29)
- Tests: `TestAQuoteCountsMoneyThatAConnectorHasJustBeenGiven`

**How it shows.** A connector goes from 1,000,000 to 4,000,000. A wallet that has not lately paid through it refuses to quote 1,200,000, with `no_liquidity` and "send less". So `relay pay` fails, though the same order is paid if it is made with no quote.

**Cause.** A connector holds good news back from an idle wallet for 20 s, and a quote does not count as use. The wallet takes the old room for a bound, in `market.MayHold`, and refuses before it has asked. An old ceiling is believed in the same way.

**The fix to try.** Let the room only rank routes, and have a quote ask the connector before it says `no_liquidity`.

**Why it was missed.** The simulator and `lab/check` do not compare a quote's refusal with the connector's money, `lab/life` accepts a refusal, and the audit sees no quotes.
