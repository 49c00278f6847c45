# 662. After a majority of replicas are replaced, an outcome from the tail of the survivor's log is missing from streams

- State: open
- Class: B
- Takes: an operator's act, after a cut and the loss of a majority of disks
- Found by: a tester of the fix of bug 530
- Tests: `TestAResumedStreamTellsOfTheTailOfASurvivorsLog`, `TestAnOpenStreamTellsOfTheTailOfASurvivorsLog`, `TestARunningWalletPostsTheTailOfASurvivorsLog`, `TestABillCountsAPaymentFromTheTailOfASurvivorsLog`

**How it shows.** A leader was cut off with an uncommitted issue in its log, and died. The other two went on to cursor 63, lost their disks, and were replaced by the guide. The issue then committed, at cursor 5.
It was in the history, but a stream that was resumed after 63 never told of it, whether or not the wallet kept its disk. It showed in 7 runs of 7 on real processes.

**Promise broken.** P30. Webhooks (P34) and bills missed the outcome too, and that part is fixed.

**Cause.** The tail commits before the skip of [bug 530](530-replaced-majority-reuses-cursors.md). It is also older than what was lost, so the wallet takes it for a part of the history that it has already seen.

**What is fixed** (`wallet/landmarks.go`). The wallet takes a gap in the cursors for a skip, which needs no disk. Webhooks and bills check at each skip that the last escrow which they read is still there, and go back a minute from what is left if it is not.
A leader without a majority steps down long before a minute is over. The store of bills has a new key, `marked`. Bills are not counted again from before this release first ran, since an earlier one may have left nothing to keep a payment from counting twice.

**What was tried for streams.** A stream has only a cursor, and no time by which to tell that its last event is gone. So every stream that was open at a skip, or was resumed in or just before one, went back to a minute before the last escrow ahead of the gap.
That passed these tests and the case on real processes. But it also acted after skips that lost nothing: a resumed stream could not get through that minute, open ones missed offers, and one customer could stall the rest.
That was worse than this bug, so it was undone. [Bug 666](666-streams-stall-after-a-skip.md) has the measurements.

**Ways to fix it,** from the tester who broke that attempt, and by its causes. None has been tried.

- Give the repeated events cursors from inside the gap, such as the skip less 2^19 plus an offset. Such a cursor says that its stream has already gone behind the skip, so a client makes progress.
- Make one walk back for each skip, which all streams share, and pass offers on meanwhile.
- Charge a customer for any pages that it causes, read them in its own room, and stop when it hangs up.
- Tell a stream that asked for no past events of none, and do not take two skips in a row for another history.

**The tests.** They make the tail with two backups of a lone replica. The two for streams are marked. Those for webhooks and bills pass.

With no skip there is no sign at all: see [bug 664](664-no-skip-beside-an-earlier-release.md).
