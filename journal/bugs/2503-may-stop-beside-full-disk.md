# 2503. `may-stop` allows a stop after which the ledger refuses every order

- State: fixed
- Class: B
- Takes: a replica that is short of space
- Found by: an independent trial
- Tests: `TestAReplicaMayNotStopIfTooFewOthersHaveSpace`

**How it showed.** One of three replicas was short of space. `relay admin may-stop` exited 0 for another, and then all 10 orders got `disk_full`.

**Cause.** It asked only whether the peers were ready, and one that is short of space is.

**The fix.** It refuses if this voter is needed for a majority with space. The full one may still stop.

**Cost.** None.
