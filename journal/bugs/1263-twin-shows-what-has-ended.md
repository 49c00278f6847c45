# 1263. A woken twin lists offers, and calls orders pending, that its successor has ended

- State: fixed
- Class: B
- Takes: a paused wallet and a successor
- Found by: the attack on rows
- Tests: `TestAWokenTwinShowsNoOfferOrOrderThatItsSuccessorHasEnded`, `TestASingleOrderThatWaitsLongIsCalledPending`

**How it showed.** On real processes, a successor said that a kept order was paid. Ten reads were then sent to the paused process, and all ten said `pending` when it woke. In both modes it also listed an offer whose decline had got 200.

**Cause.** Both were answered from memory.

**The fix.** Both wait for a check of the term, which callers share. So the list of offers waits while the wallet's ledger is down, as a balance does.
