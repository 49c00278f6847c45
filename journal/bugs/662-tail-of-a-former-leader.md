# 662. After a majority of replicas are replaced, an outcome from the tail of the survivor's log is missing from streams, webhooks and bills

- State: fixed
- Class: B
- Takes: an operator's act, after a cut and the loss of a majority of disks
- Found by: a tester of the fix of bug 530
- Tests: `TestAResumedStreamTellsOfTheTailOfASurvivorsLog`, `TestARunningWalletTellsOfTheTailOfASurvivorsLog`, `TestABillCountsAPaymentFromTheTailOfASurvivorsLog`

**How it showed.** A leader was cut off with an uncommitted issue in its log, and died. The other two went on to cursor 63, lost their disks, and were replaced by the guide. The issue then committed, at cursor 5.
It was in the history, but a stream that was resumed after 63 never told of it, whether or not the wallet kept its disk. It showed in 7 runs of 7 on real processes.

**Promises broken.** P30 and P34.

**Cause.** The tail commits before the skip of [bug 530](530-replaced-majority-reuses-cursors.md). It is also older than what was lost, so the wallet took it for a part of the history that it had already seen.

**The fix** (`wallet/landmarks.go`). The wallet takes a gap in the cursors for a skip, which needs no disk. A stream that is resumed in or just before one goes back to a minute before the last escrow ahead of the gap, and so does each stream that is open at a skip.
A leader without a majority steps down long before a minute is over. Webhooks and bills check at each skip that the last escrow which they read is still there, and go back a minute from what is left if it is not.

**What it costs.** After any skip, also that of a true vouch, streams repeat up to a minute of outcomes, and their cursors go back for that long. To resume from over two million cursors behind takes one more read.
The store of bills has a new key, `marked`. Bills are not counted again from before this release first ran, since an earlier one may have left nothing to keep a payment from counting twice.

**The tests.** They make the tail with two backups of a lone replica. All three fail without the fix, and pass with it. The case that first showed it was rerun on real processes, with the wallet's own disk, a new one, and no restart. The resumed stream told of the issue each time (one run each).

**What is left.** With no skip there is no sign: see [bug 664](664-no-skip-beside-an-earlier-release.md).
