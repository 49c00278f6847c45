# 661. A lone replica believes a leap of ten minutes after ten seconds, though the payee disputes it, and the connector loses money

- State: fixed
- Class: A
- Takes: a rare fault
- Found by: a tester of the fix of bug 500
- Tests: `TestALeapThatLastsCutsShortNoEscrowWhosePayeeDisputesIt`, `TestAPayeeHoldsALeapOffOnlyWhileItsEscrowCouldBeAlive`

**How it showed.** The machine of a lone replica and its wallet restarted ten minutes ahead, for 15 s. The connector, or its standby, had the right time and said so. The replica refunded the held escrow all the same.
The receiver accepted in time, and the connector lost 50,000. It showed in 4 runs of 4 on real processes, built with an offset in their clocks.

**Promises broken.** P3, P43 and P50.

**Cause.** The fix of [bug 92](092-lone-clock-step.md) believes any leap that has lasted a second for each minute, in case it is the callers who are wrong. That overrode both a payee's dispute and the minute for which a silent payee is awaited.

**The fix** (`ledger/leap.go`). That rule is suspended while a connector objects. It objects if a universal escrow is held for it, and its clock is both before the expiry and over a minute behind the replica's. An escrow that expires beyond the leap counts too, since the leap would shorten it.
Its standby speaks for it while it is silent. If both are silent, it objects for as long as it is awaited. An objection now outlasts the link that brought it, or a restart of the connector would leave the vote to the wallet.

**What it costs.** A payee whose clock is wrong, or who lies, can keep a lone replica waiting after a stop of over a minute, unless most of the parties bear the time out.
That lasts until the time that the replica has counted reaches the expiry, for two hours at most, or until `--clock-is-right`. The minute's wait for a silent payee now also applies to leaps of under an hour. No format changes.

**What it does not cover.** As before, a leap of up to a minute is believed at once ([bug 668](668-leap-under-a-minute.md)), and so is one that most of the parties bear out ([bug 206](206-uncounted-pause.md)). A veto there would let any one connector stop the ledger against all the others.

**The tests.** Without the fix the first says "it leads with the wrong time". The second bounds the wait. `TestALoneReplicaBelievesALeapThatLasts` had a payee by whose clock the escrow was still alive, which is this bug. Her clock now disputes the leap and not the expiry.
In the cases that first showed it, on real processes, the connector is now whole (one run each).
