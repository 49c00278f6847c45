# 6021. After a restore, `relay confirm --all` revives a grant that was revoked

- State: open
- Class: C
- Takes: a restore from a backup that is older than the revocation
- Found by: a review (K2)
- Tests: `TestAGrantThatWasRevokedStaysSoThoughAllIsConfirmedAfterARestore`

**How it shows.** A restore suspends every grant. One that was revoked in the lost window is listed like the rest, and works again once it is confirmed. In the test the wallet keeps its disk, everything on the list is confirmed, and the revoked token gets 200.

**Cause.** The revocation was only in the ledger's rows, so neither the wallet nor whoever confirms can tell that grant from the others.

**What to try.** Note each revocation on the wallet's disk before it is answered, as [bug 2418](2418-a-restore-revives-credentials.md) does for rotations, and make it again after a restore. To outlast that disk too, it needs a copy at another firm.
