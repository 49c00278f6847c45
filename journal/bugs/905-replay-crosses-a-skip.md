# 905. A stream that is resumed while its ledger is being recovered can pass the skip before it tells of the tail

- State: fixed
- Class: B
- Takes: an operator's act, after a cut and the loss of a majority of disks
- Found by: a tester of the fix of bug 662
- Tests: `TestAStreamThatWaitsOutARestoreMissesNothing`

**How it shows.** The wallet keeps running while a majority of replicas are replaced, and the survivor's log has a tail. A client resumes its stream during the outage.
If an outcome comes just after the skip, the stream tells that first, under its true cursor, and only then goes back for the tail. A client that hangs up in between resumes beyond the skip, and never hears of the tail.

On real processes, a client that takes one event at each call missed the tail in 3 runs of 3 with the wallet paused during the recovery, and in 1 of 2 with issues waiting for the ledger. The last release does the same.
A client that stayed connected, or resumed after the recovery, missed nothing.

**Promise broken.** P30.

**Cause.** `replay` in `wallet/api/events.go` goes by the skips that the wallet knew when the stream began. Its page waits for the ledger, and may then reach beyond a new skip. The news of that skip is taken only after the replay.
This is what remains of bugs [662](662-tail-of-a-former-leader.md) and [740](740-stream-misses-a-tail.md).

**The fix.** A replay tells nothing whose cursor is over a million beyond all that the wallet knew at its opening, which is how webhooks know a skip.
The stream waits 200 ms instead, and begins again on the same connection, from the highest cursor that it has told. So it does what a client would that resumed after the recovery.

**What it costs.** No format changes. Such a stream tells its open offers again. By reading, a replay also waits while the wallet is over a million changes behind what it would tell.

**The test** fails without the fix. On real processes, with the wallet paused during the recovery, the client that takes one event at each call had the tail in each of three runs, one of them with two skips.
