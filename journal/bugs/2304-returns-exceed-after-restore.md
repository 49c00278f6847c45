# 2304. A payment of 1,000 is returned for 1,900

- State: fixed
- Class: A
- Takes: a restore that leaves a blocked break
- Found by: an independent trial
- Tests: `TestAReturnThatWaitsAsABreakCountsAgainstItsOriginal`, `TestALogOfAnEarlierRevisionReplaysByItsOwnRules`

**How it showed.** This is finding F4. A restore left a paid return of 1,000 as a `blocked` break. A second return of 900 was paid, and so was the first when the operator settled it.

**Cause.** `checkRider` counted the returns that had executed or were held, but not those that waited as breaks.

**The fix.** It counts those too, so the second return gets `over_return`. The rule is in the book, since a check at the leader would race a break that is on its way into the log.

**Cost.** It changes a result, so it holds from the entry that raises the ledger to format 4.2. Every restore now writes that entry.
