# 2502. A replica never rejoins if another's name was used again while it was away

- State: fixed
- Class: D
- Takes: a replica that is removed, and a new one with its name
- Found by: an independent trial
- Tests: `TestANameCanBeUsedAgainWhileAFollowerIsAway`

**How it showed.** Two replicas were removed, and two new ones added under the same names. A follower that had been off never rejoined, and told the operator to stop the sound newcomers. So did a voter that restarted beside it.

**Cause.** The ledger forgets a removed name's incarnation and stay, so the newcomer's began again at 1. The follower still had the higher ones.

**The fix.** That of [bug 1008](1008-a-listed-replica-never-joins.md). A new disk's first stay grows with the time too.

**Cost.** As there.
