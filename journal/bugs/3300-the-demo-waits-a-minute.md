# 3300. The demo stands still for almost a minute in its third scene

- State: fixed
- Class: E
- Takes: plain use
- Found by: a review
- Tests: `TestTheDemo`, `TestTheDemoEndsInSeconds`

**How it showed.** `relay demo --exit` took 60 s at a838be55, and 7 s at 4ac16274, in one run each. The money was back after 4.1 s in both.

**Cause.** Since [2363](2363-only-route-is-given-up.md), an order waits for its only connector until near its deadline. The scene kills that connector, and waited for the end of an order that had a minute.

**The fix.** The scene shows the refunded hops as soon as their ledgers do. It then restarts the connector, and shows the same order paid. In one run each, the demo took 63.4 s before and 6.8 s after.

**What failed.** With a deadline of 10 s, `TestTheDemo` failed. By reading, connectors lock early for so near a deadline, and the scene is about a last hop that is never locked.
