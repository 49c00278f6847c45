# 6021. After a restore, `relay confirm --all` revives a grant that was revoked

- State: fixed
- Class: C
- Takes: a restore from a backup that is older than the revocation
- Found by: a review (K2)
- Tests: `TestAGrantThatWasRevokedStaysSoThoughAllIsConfirmedAfterARestore`

**How it showed.** A restore suspends every grant. One that was revoked in the lost window is listed like the rest, and works again once it is confirmed. In the test the wallet keeps its disk, everything on the list is confirmed, and the revoked token gets 200.

**Cause.** The revocation was only in the ledger's rows, so neither the wallet nor whoever confirms can tell that grant from the others.

**The fix.** A revocation, by the holder or by the application, is added to the file `rotations` and synced before it is answered. A standby notes those that it reads. After a restore the wallet ends each such grant again, from that file and from the rows that it had in memory, so it is never listed.

**Cost.** One sync for each revocation, shared between callers.

**What is left** is the same as for a rotation: the ledger's disks and the wallet's are all lost. That is [2418](2418-a-restore-revives-credentials.md).
