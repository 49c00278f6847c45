# 4620. A reload is answered a moment before the wallet's HTTP server has the new directory

- State: fixed
- Class: E
- Takes: a call within milliseconds of a reload, on a busy machine
- Found by: CI (G32)
- Tests: `TestAReloadIsNotAnsweredBeforeItsNewsHasBeenPassedOn`, `TestAReloadGivesOpenPaymentsTheWalletsNewURL`

**How it showed.** `relay admin reload` succeeded, and the next request to Open Payments still got the wallet's old URL. It happened once, under the race detector.

**Cause.** The core takes a reload in a step, and the shell answered right after that step. What stands round the core hears of it only when the round ends.

**The fix.** `Shell.Reload` returns once the next round has begun. That holds for every role, and for all that a core passes on.

**What it costs.** A reload takes one round more.

**The tests.** The first holds the news back, and fails without the fix. The second is the one that failed by chance.
