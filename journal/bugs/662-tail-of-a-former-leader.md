# 662. After a majority of replicas are replaced, a stream misses outcomes from the tail of the survivor's log if its cursor is one that the tail has too

- State: fixed
- Class: B
- Takes: an operator's act, after a cut and the loss of a majority of disks
- Found by: a tester of the fix of bug 530
- Tests: `TestAStreamGetsThroughATailAnEventAtATime`, `TestAReaderGetsEveryChangeThatItMayLackOnceFromAnyCursor`, `TestARunningWalletPostsATail`, `TestABillIsCountedAfterTheLedgerIsRestored`

**How it first showed.** A leader was cut off with an uncommitted issue in its log, and died. The other two went on to cursor 63, lost their disks, and were replaced by the guide. The issue then committed, at cursor 5.
It was in the history, but a stream that was resumed after 63 never told of it, whether or not the wallet kept its disk. It showed in 7 runs of 7 on real processes.

**Promise broken.** P30. Webhooks (P34) and bills missed the outcome too.

**Cause.** The tail commits before the skip of [bug 530](530-replaced-majority-reuses-cursors.md). It is also older than what was lost, so the wallet takes it for a part of the history that it has already seen.

**The fix for webhooks and bills** (`wallet/landmarks.go`). The wallet takes a gap in the cursors for a skip, which needs no disk. Webhooks and bills check at each skip that the last escrow which they read is still there, and go back a minute from what is left if it is not.
A leader without a majority steps down long before a minute is over. The store of bills has a new key, `marked`. Bills are not counted again from before this release first ran, since an earlier one may have left nothing to keep a payment from counting twice.

Streams were fixed next if their cursor was beyond the end of the tail, as it was in that case: see [bug 740](740-stream-misses-a-tail.md). An earlier attempt sent streams back after every skip, and was undone ([bug 666](666-streams-stall-after-a-skip.md)).

**What that left.** A stream that was resumed by a lost cursor which a change in the tail has too missed the part of the tail up to that cursor. So did an open stream, if the lost history was no longer than the tail.

That cursor is also a true one. Take two runs: in one the tail had committed and the client saw it, and in the other it had not, and the client saw something else there.
The survivor's disk, the client's cursor and a wallet with a new disk can be the same in both. So streams can miss nothing in the second only if they repeat events in the first, which the API allows.
For the same reason the ledger cannot drop the tail: in the first run that would lose confirmed payments. Nor can it skip ahead of the tail, since another survivor may have applied it already.

**The fix for those streams** (`wallet/api/tails.go`). A cursor from the minute before a skip is taken for a lost one, unless the wallet can show that it is not.
The wallet's stream is never live between a loss and its skip. So an outcome that it saw live ahead of the skip, and that the ledger still has, is in no tail. It keeps the last such outcome for each of 16 skips in `seen.json`.
A stream with a later cursor goes back to that outcome, or to the start of the minute if the outcome is gone or the wallet noted none. An old or empty disk therefore brings repeats, and no gap.
The replay is that of bug 740, so clients make progress. The ledger is read once for each skip, however many streams there are.

**What it costs.** After a loss of changes, or with a wallet's disk that did not see the skip, a stream whose cursor is from the minute before it repeats up to that minute, once. That includes skips from before this release.
`seen.json` has two new fields, which earlier releases ignore.
A tester measured that on real processes, with a wiped wallet, a vouch and 20,000 payments, in one run each:

| | The last release | Now |
|---|---|---|
| Events that open streams got | 10 | 80,018 |
| Until a new outcome was told | 0.04 s | 2.6 s, and 5 s on some streams |
| Until a client that takes 100 events at each call had caught up | 0.14 s | 30 s |

**The tests.** They make the tail with two backups of a lone replica. The four for streams fail without the fix. The guards against bug 666 pass unchanged. One failed 2 runs of 30 at first, when the wallet stopped before it had first written `seen.json`; it now writes these fields as it stops.
On real processes, a leader of three logged an issue while its followers were paused. Its disk was set aside, the ledger went on to one other issue, and then went on from that disk and two empty ones. Each row is one run.

| The wallet | The last release | Now |
|---|---|---|
| Keeps running | The open and the resumed stream both miss the issue | Both have it |
| Restarts on its disk | Not run | The resumed stream has it |
| Has a new disk | The resumed stream misses it | It has it |

After 20,000 payments and a true vouch, 101 open streams repeated nothing and none was cut off, both when idle and under load. A new outcome was told within 0.1 s.

With no skip there is no sign at all: see [bug 664](664-no-skip-beside-an-earlier-release.md). By reading, a leader of a release from before [bug 841](841-skip-waits-for-a-command.md) may let the stream go live ahead of the skip, and a stream can then still miss its tail.

**Since then.** The mechanism of this fix has been replaced, and some of its tests went with it. The list above has [what covers the bug now](../replaced-tests.md).
