# 2368. Orders get `disk_full` though two replicas have room

- State: fixed
- Class: E
- Takes: the leader's disk is tight
- Found by: an independent trial
- Tests: `TestCustomersAreNotRationedWhileAMajorityHasPlentyOrOnceSpaceIsAdded`

**How it showed.** This is finding F68. Another program took the leader's free space from 2.9 floors to 1.7, and two customers' orders all got `disk_full`, though both followers had 8. They were also refused after short disks had been given the space that the log asked for.

**Cause.** `levelFor` divided the last space by the leader's own disk, and kept its count until that had three floors free.

**The fix.** A replica with under three floors tells its peers. The leader goes by the fullest disk that a commit needs, as it does for a shortage. The count begins afresh after a shortage.

**Cost.** A new message between replicas, four times a second while a disk is tight.
