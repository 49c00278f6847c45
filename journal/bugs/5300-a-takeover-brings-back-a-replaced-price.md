# 5300. A takeover brings back a price that the feed has replaced

- State: open
- Class: B
- Takes: a feed that misses one of a connector's two nodes, and then a takeover
- Found by: an independent trial (G30, K19)
- Tests: `TestATakeoverDoesNotBringBackAReplacedPrice`

**How it shows.** Both nodes are fed a price for five minutes. The next, which is 15% higher, reaches only the active one. That dies, and its partner sells at the first price until that ends. A short `for_ms` limits the loss.

**Cause.** Each node keeps the prices that it was fed, and the two never compare them.

**The fix to try.** Have the active node tell its partner each fed price, or at least that one was replaced. To drop all fed prices at a takeover is simpler, but it stops the pair until the next feed, and ends prices that are firm.

**Why it was missed.** The simulator and `lab/check` have no feed, `lab/life` changes no price, and the audit does not know what was fed.
