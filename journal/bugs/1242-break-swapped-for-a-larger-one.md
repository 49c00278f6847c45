# 1242. A break can be swapped for a larger one before the operator settles it

- State: fixed
- Class: A
- Takes: a cheating connector, after a restore
- Found by: a tester of reconciling, before its release
- Tests: `TestABreakIsSettledForNoMoreThanTheOperatorSaw`

**How it shows.** A connector listed a break of 1, took it back, and listed it for 50,000. The operator settled it by its ID, and paid the larger amount.

**Cause.** The ID left out the amount.

**The fix.** The ID includes it.
