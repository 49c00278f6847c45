# 312. With one replica of three down, a restart of a second, or a pause of both others, stops the ledger until the first is back or an operator vouches

- State: fixed
- Class: E
- Takes: ordinary faults
- Found by: the opening review
- Tests: `TestEachSurvivorOfThreeCanBeRestartedInTurn`, `TestALedgerOutlastsARestartWhileAReplicaIsDown`, `TestALedgerOutlastsAPauseOfBothReplicasThatAreUp`, `TestALedgerSaysAtOnceWhenItNeedsAVouch`, `TestALedgerOutlivesALostReplicaUnderLoad`

**How it showed.** X is down, and Y is killed and started again on its own disk. Y and Z are a majority, and have lost nothing. Yet Y waits for X, and the ledger's escrows stay held. Y's log says so, and `relay ledger --vouch` ends the wait.
It is the same if Y and Z are paused together for 2 s or more. Nothing is lost, and no answer is wrong.

**Promise broken.** Promise 6 asks only that a majority of a ledger's replicas come back.

**Cause.** [Every start is suspect](../../docs/ledger.md#every-start-is-suspect), and so is [a pause](286-two-frozen.md).

**No fix seemed possible** with three replicas that keeps confirmed data. The argument does not cover five, which are [bug 438](438-five-replicas-one-down.md). Compare two runs, in both of which Z is out of touch with the others for a while.

1. X fails. Y is killed, and starts on its own disk.
2. Y's disk is backed up. X and Y confirm a transfer, as they must be able to without Z. X fails. Y is killed, and starts on the backup.

Y reads the same bytes in both runs, and Z has heard the same. If they go on in the first, they go on in the second, and lose a confirmed transfer, though only one disk is old. The brief forbids that, and allows a restart to cost time.
It does not help if Z was leading, or had seen X fail: X may have come back and been elected while Y was out of Z's hearing. To forbid that without Z's leave would stop the ledger when Z fails instead.

For a pause, the second run is bug 286: Y and Z were replaced while they were frozen, and only X knows. They cannot tell that from a pause in which nothing happened.

The argument does not cover a planned stop, at which Y could leave its last position with Z. That was not built: it would be a new exchange, and would do nothing for a crash. For a crash, only a counter that cannot be rolled back with the disk, or an operator, can tell the runs apart.

**The fix.** That argument holds only while X counts. So Y and Z [demote it](../demotion.md) once it has been silent for 6 s, and a restart then needs only the other's answer.
A pause of both no longer stops the ledger, because successors [cannot start without their operator's word](../bound-disks.md).

**What is left** is what the argument still covers: a restart before the demotion is committed, and a replica that never returns from a power cut of all three. The ledger then says within 3 s that it needs a vouch.
So the test of a restart now waits 10 s after X has failed, and `TestALedgerSaysAtOnceWhenItNeedsAVouch` has the restart that comes sooner.
