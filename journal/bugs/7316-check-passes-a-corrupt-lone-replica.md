# 7316. `relay check` says ok for a lone replica that is marked corrupt

- State: fixed
- Class: E
- Takes: a corrupt disk under a ledger of one replica
- Found by: an independent trial
- Tests: `TestACheckFailsForACorruptReplicaOnlyIfThatIsAlone`

**How it showed.** A lone replica had found its store corrupt, and refused to start. `relay check` said ok.

**Cause.** The check did not look for the mark that the replica leaves.

**The fix.** It does, and gives the start's own error. A replica that has peers still passes, since its start sets the disk aside and copies them.

**Cost.** None. The check may run beside the replica, so it does not open the store. Damage that no read has marked is for `relay ledger verify` to find.
