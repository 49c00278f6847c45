# 261. A connector says that it has drained while it is still owed an atomic payment, and leaves that money behind

- State: fixed
- Class: A
- Takes: an ordinary fault
- Found by: a tester of the core, and a tester of the clients
- Tests: `TestAConnectorThatIsStillOwedHasNotDrained`, `TestAConnectorCountsWhatItIsStillOwed`, `TestAConnectorHasNotDrainedBeforeItHasSeenItsOlderEscrows`

**How it showed.** The incoming ledger was cut off from the notaries, and the outgoing escrow executed. `relay admin drained` succeeded at once. The operator took out what was free, and left the directory. When the cut ended, the payment arrived in an account whose owner no ledger would hear.

**Cause.** An atomic forward ends when its outgoing escrow settles, since there is nothing to claim. Nothing counted the incoming escrow.

**The fix.** `under_way` counts each held atomic escrow whose onward slot has executed, until it settles. A restart finds them again, even if the letter no longer opens. It also counts a ledger that has yet to show all its older escrows, and executions that are still to be checked. Other incoming escrows do not count, or [a parked cent](097-one-cent-blocks-draining.md) would block draining. A connector that is only stopping waits for none of this.

**What it costs.** Draining takes as long as the slower ledger's verdict. Each atomic payment takes an entry in a map between its two settlements (not measured). An escrow that a restarted connector [had no memory to look into](../../docs/ledger.md#a-ledger-that-lies) is not counted.

**The tests.** The first has real processes. It failed for its finder, and passed six runs of six with the fix. The other two failed without the fix, and pass with it. In the case that first showed it, with real processes, `drained` now gives up with one under way (one run).
