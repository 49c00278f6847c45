# 2576. `too_expensive` can rest on prices that are minutes old

- State: fixed
- Class: B
- Takes: plain use in a large network
- Found by: a review
- Tests: `TestTooExpensiveDoesNotRestOnOldHearsay`, `TestAnOrderFindsTheSleeperThatHasJustBecomeTheCheapest`

**How it showed.** This is the other half of item K17. An order was refused though a route now cost no more than its `max_cost`.

**Cause.** A sleeping connector's price is hearsay, which may be late, or replayed by a hostile wallet. A refusal woke nobody.

**The fix.** Before it refuses an order or a quote for its price, a wallet asks every connector whose prices are hearsay, 64 at a time. The order waits meanwhile, and is `unavailable` if it runs out of time. The answers count for 5 s.

**Not chosen.** To wake only the cheapest route would pass the first test. But it may be another connector that has become the cheapest, which is the second.

**Cost.** In a network so large that peers sleep, such a refusal waits for a link to each sleeping connector, and those links last for half a minute. Nothing changes in a smaller one.
