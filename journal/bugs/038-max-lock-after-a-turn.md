# 38. An order that waited its turn can have its money locked for 23 hours, though max_lock_ms says 10 s

- State: fixed
- Class: A
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestMaxLockHoldsForAnOrderThatWaitedItsTurn`

**Seen at ccfae1d** (simulator): "max_lock_ms allows 10s, and the sender's escrow expires 23h0m6.7s after the deadline"; 1 of 1 run, 0.2 s. Both controls pass.

**How it showed.** A connector makes a universal order wait its turn. Meanwhile the receiver's ledger publishes a much longer bound. The connector then says yes, takes the escrow and stalls. The money is locked, not lost. An honest change of bounds would overshoot the limit in the same way, by less.

**Promise broken.** promises.md 6: "A universal escrow expires within the sender's `max_lock_ms` of the deadline".

**Cause.** Only the route search checks `MaxLock`. `choose` (`propose.go`) returns `p.turn.granted`, a plan from before the wait, with no new search. `Market.Hops` then works out the expiries from the receiver's ledger's present bounds, and nothing checks the result.

**The fix.** A plan from before a wait is used only if `Market.Allowed` finds that it still keeps to the order's limit under today's bounds.
Otherwise the connector's reservation is released, and the wallet searches again. The same check guards joining a queue, where a receiver's ledger that had
left the directory meanwhile would have crashed the wallet. `prepare` checks the limit once more, so no other path can pass it.

**What it costs.** Nothing.

**The tests.** The test failed as above, and passes.
