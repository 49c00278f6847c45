# 675. A slow payment that was under way clears its connector's charge

- State: fixed
- Class: E
- Takes: a hostile member
- Found by: a tester of the fixes
- Tests: `TestPaymentsThatWereUnderWayDoNotClearAChargeUnlessTheyArePrompt`

**How it showed.** A connector is charged for slow payments to one ledger, and carries prompt ones to another. Within 10 s the charge is gone, and it has the first ledger's payments again. It showed in 3 runs of 3 on real processes, and not before the fix of bug 418.

**Cause.** That fix kept a confined charge only if no later payment had gone to its destination. The slow ones that were under way had, and the prompt ones to the other ledger then cleared it.

**The fix.** Such a charge is judged by the payments to its own destination. It ends early only if there are at least four, and their lower quartile is prompt.

**What it costs.** A connector that has mended its ways, and gets fewer payments than that, waits for the charge to run out.

**The tests.** The test fails without the fix. The tester's case was rerun once, and the charge held to the end, 25 s on.
