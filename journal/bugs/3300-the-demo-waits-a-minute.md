# 3300. The demo stands still for almost a minute in its third scene

- State: open
- Class: E
- Takes: plain use
- Found by: a review
- Tests: `TestTheDemoEndsInSeconds`

**How it shows.** `relay demo --exit` took 60 s at a838be55, and 7 s at 4ac16274, in one run each. The money is back after 4.1 s in both, and both end well.

**Cause.** Since [2363](2363-only-route-is-given-up.md), an order waits for its only connector until near its deadline. The scene kills that connector, and its order has a minute. The scene now says so.

**What failed.** With a deadline of 10 s, `TestTheDemo` failed. By reading, connectors lock early for so near a deadline, and the scene is about a last hop that is never locked.
Not tried: the scene could show the refund as soon as the hops are back, and then let the revived connector pay the order.
