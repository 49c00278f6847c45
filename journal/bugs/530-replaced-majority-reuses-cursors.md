# 530. After a majority of replicas are replaced and changes are lost, a wallet that is not restarted on its own disk omits new outcomes

- State: fixed
- Class: B
- Takes: an operator's act, after a majority of disks are lost
- Found by: a tester of the fix of bug 398
- Tests: `TestOneBackupMayBeRestoredTwice`, `TestAFalseVouchIsExposedByAHead`

**How it showed.** Two replicas of three lost their disks while the third was 21 payments behind, and were replaced by the guide. Of 31 new payments all were in the history. But only 10 or 11 had a webhook or were in a resumed stream, and a bill did not count what it was paid. It showed in 2 runs of 2 on real processes.

**Promises broken.** P30 and P34.

**Cause.** This is a second way for a ledger to go back, and unlike [a restore](398-restore-with-no-witness.md) it gives the lost cursors out again. A wallet looks for that only as it starts.

It was the same after corrupt disks were given up, and after a vouch for an old disk.

**The fix** (`replication/setback.go`). In each of those cases a starting replica syncs the time as a *setback*, beside its incarnations, and passes it on to its peers.
A leader whose cursor is below that time logs `book.Restored` before its next batch, and so skips as after a restore. The note is never cleared, so no crash between the operator's word and the first payment can lose it.
The replica does not add the entry to its own log, as a backup does. Here the history goes on, and another replica could win the same term and put something else in that place.

**What it costs.** A vouch now makes the cursors jump though it was true, since nothing can check it. So does the recovery of a majority of corrupt disks that lost nothing. The store's cache may then grow to its limit of 256 MiB.
`Raft` has a new field, and `incarnations` a further number, which earlier releases ignore. There is no skip while a replica of an earlier release leads or is in touch.
One that is down, and too old to know `Restored`, stops at that entry when it is back, and says to upgrade it.

**What it does not cover.** A majority that go back to old disks with no word from an operator leave no sign. A wallet that restarts on its own disk is the defence, as before.
An entry that only the surviving log has commits before the skip, which is bugs [662](662-tail-of-a-former-leader.md) and [740](740-stream-misses-a-tail.md). For earlier releases, see bugs [663](663-skip-waits-for-the-last-release.md) and [664](664-no-skip-beside-an-earlier-release.md).

**The tests.** The first is the case that showed it. The second has four ways to lose payments, each with a power cut before the next payment. All fail without the fix. The third is for mixed releases.
On real processes, with no restart of the wallet or the connector, the stream and the webhooks told of all 31 payments, and the bill counted what it was paid (one run).

**Since then** skips have been replaced by [eras](../eras.md), and a replica of an earlier release can no longer link. The tests above are those of the replacement.
