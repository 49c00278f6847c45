# 3071. A universal order is told that no connectors join two ledgers, though atomic mode pays

- State: fixed
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: `TestLedgersThatAnAtomicRouteJoinsAreNotSaidToHaveNone`

**How it showed.** The only connector is `atomic_only`. `relay pay --mode universal` says "no_route: no chain of connectors joins the two ledgers", and `--mode atomic` then pays. That showed in 2 runs of 2.

**Cause.** The fix of [2901](2901-atomic-only-told-as-lock-too-long.md) made the refusal `no_route`. Its page says that the message has "in this mode", but `customer/refusals.go` was not changed.

**The fix.** The message has those words now.
