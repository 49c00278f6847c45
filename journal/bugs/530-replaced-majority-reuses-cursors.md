# 530. After a majority of replicas are replaced and changes are lost, a wallet that is not restarted on its own disk omits new outcomes

- State: open
- Class: B
- Takes: an operator's act, after a majority of disks are lost
- Found by: a tester of the fix of bug 398
- Tests: `TestALedgerWhoseMajorityWasReplacedGivesNoCursorOutTwice`

**How it shows.** Two replicas of three lost their disks while the third was 21 payments behind, and were replaced by the guide. Of 31 new payments all were in the history. But only 10 or 11 had a webhook or were in a resumed stream, and a bill did not count what it was paid. It showed in 2 runs of 2 on real processes.

**Promises broken.** P30 and P34.

**Cause.** This is a second way for a ledger to go back, and unlike [a restore](398-restore-with-no-witness.md) it gives the lost cursors out again. A wallet looks for that only as it starts.

**What was done.** The guide now restarts the wallet and the connectors. With those restarts the tester's case told of all 31. That does not help a wallet that has lost its disk too.

**A way to fix it.** Not tried. The first leader afterwards should log `book.Restored`. It may be the replica that survived, which would have to learn of the operator's word from the others.
