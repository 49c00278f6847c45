# 16. One bad bit in old history on each replica makes all three discard their disks and serve from genesis

- State: fixed
- Class: A
- Takes: a rare fault
- Found by: the opening review
- Tests: `TestOneBadBitOnEachReplicaDoesNotStartTheLedgerAgainFromGenesis`, `TestDisksThatArePutBackHaveAllThatWasConfirmed`, `TestAMajorityOfCorruptDisksAreCopiedAfreshOnlyFromOneThatHasEverything`, `TestWhatWasSetAsideOutlastsALaterCorruption`, `TestAnOperatorGetsALedgerOutOfDoubtByTheGuide`

**How it showed.** Each replica had one flipped bit, in a different old record. An audit made one find its own, so it stopped, and was restarted empty. Its copying made the next read all its history, and do the same. In the end three empty replicas served a new ledger.

**Cause.** A replica that had set its data aside kept no memory of having had a log, so three of them looked like a first start. A second corruption also deleted what the first had set aside.

**The fix.** Nothing that was set aside is removed. Until a replica has caught up it is *unfilled* ([bug 18](018-vouch-half-copied.md)), and tells its peers how far the logs that it set aside go. If a majority are unfilled, and one of those logs goes further than the best that is left, or is too damaged to say, they wait. Their logs and `/readyz` name [the guide's section](../../docs/guides/ledger.md#put-corrupt-disks-back), which puts the disks back. If the one disk that is left has everything, they copy from it as before.

**What it costs.** The ledger is down until its operator acts. Putting disks back does not mend the bad records: that takes the damaged file from a backup, since nothing merges three partly good histories. Folders that were set aside take room until the operator deletes them. `Standing` has two more fields.

**The tests.** The first showed the bug, and is deterministic. Without the fix: "after 3 stops the ledger serves again, with 0 of the 201 transfers that it had confirmed". With it the ledger waits. The second goes on from there: it puts the disks back, finds every transfer, and mends the files. The last runs the guide's commands on real processes.
