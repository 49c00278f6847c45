# 5330. The console can show a paid payment's hops as never locked

- State: fixed
- Class: B
- Takes: a trace that fails while the payment's page opens
- Found by: an independent trial (G33)
- Tests: `TestAHopThatWasNotTracedIsNotCalledNeverLocked`

**How it showed.** A paid payment's page showed every hop as "never locked". It was seen once.

**Cause.** If a trace fails, the console reads the payment without one, and its hops then have no state. The timeline took any hop with no time of locking for one that was never locked. That is from reading, and gives the same page.

**The fix.** Only a hop that its ledger has denied is called so, and never one of a paid payment.

**Cost.** None.

**Why it was missed.** The simulator, `lab/life`, `lab/check` and the audit never look at the console's pages, and its browser tests lacked this case.
