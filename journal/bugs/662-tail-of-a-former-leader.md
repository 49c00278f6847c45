# 662. After a majority of replicas are replaced, a stream misses outcomes from the tail of the survivor's log if its cursor is one that the tail has too

- State: open
- Class: B
- Takes: an operator's act, after a cut and the loss of a majority of disks
- Found by: a tester of the fix of bug 530
- Tests: `TestAStreamResumedByACursorThatTheTailHasTooTellsOfTheTail`, `TestARunningWalletPostsTheTailOfASurvivorsLog`, `TestABillCountsAPaymentFromTheTailOfASurvivorsLog`

**How it first showed.** A leader was cut off with an uncommitted issue in its log, and died. The other two went on to cursor 63, lost their disks, and were replaced by the guide. The issue then committed, at cursor 5.
It was in the history, but a stream that was resumed after 63 never told of it, whether or not the wallet kept its disk. It showed in 7 runs of 7 on real processes.

**Promise broken.** P30. Webhooks (P34) and bills missed the outcome too, and that part is fixed.

**Cause.** The tail commits before the skip of [bug 530](530-replaced-majority-reuses-cursors.md). It is also older than what was lost, so the wallet takes it for a part of the history that it has already seen.

**What is fixed** (`wallet/landmarks.go`). The wallet takes a gap in the cursors for a skip, which needs no disk. Webhooks and bills check at each skip that the last escrow which they read is still there, and go back a minute from what is left if it is not.
A leader without a majority steps down long before a minute is over. The store of bills has a new key, `marked`. Bills are not counted again from before this release first ran, since an earlier one may have left nothing to keep a payment from counting twice.

Streams are fixed too if their cursor is beyond the end of the tail, as it was in that case: see [bug 740](740-stream-misses-a-tail.md). An earlier attempt sent streams back after every skip, and was undone ([bug 666](666-streams-stall-after-a-skip.md)).

**What is left.** A stream is resumed by a lost cursor that a change in the tail has too. It misses the part of the tail up to that cursor. So does an open stream, if the lost history was no longer than the tail.

**Why it is left.** That cursor is also a true one. Take two runs: in one the tail had committed and the client saw it, and in the other it had not, and the client saw something else there.
The survivor's disk, the client's cursor and a wallet with a new disk can be the same in both. So streams can miss nothing in the second only if they repeat events in the first, where nothing was lost.
For the same reason the ledger cannot drop the tail: in the first run that would lose confirmed payments. Nor can it skip ahead of the tail, since another survivor may have applied it already.

**Ways to fix it.** Neither has been tried.

- Accept the repeats, and treat every cursor in the minute before a skip as lost. With the cursors of bug 740 a client would make progress, but streams would repeat events after a true vouch.
- Do so only where the wallet has itself seen a cursor within that skip, and keep that in `seen.json`. This would not help a wallet that has lost its disk.

**The tests.** They make the tail with two backups of a lone replica. The one for streams is marked. Those for webhooks and bills pass.

With no skip there is no sign at all: see [bug 664](664-no-skip-beside-an-earlier-release.md).
