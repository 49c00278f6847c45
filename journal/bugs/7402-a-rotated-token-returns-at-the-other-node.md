# 7402. A rotated token pays again after a restore, if the wallet's other node serves

- State: fixed
- Class: C
- Takes: a restore, after both nodes of a wallet have restarted
- Found by: an independent trial
- Tests: `TestARotationStaysIfTheWalletsOtherNodeServesAfterARestore`, `TestAFollowerShowsEachChangeOfAGrant`

**How it showed.** An application rotated a grant's token. A power cut stopped both nodes of the wallet and ruined the ledger's disk, which was restored. The node that had been the standby came up first. Once the grant was confirmed, the old token paid.

**Cause.** Only the node that answered a rotation wrote it to its file `rotations`. A standby kept what it had followed in memory alone.

**The fix.** A standby writes each rotation that it reads to its own file, with the same proof. When it starts it reads every grant, so it also gets those that were rotated while it was down. It leaves out any that a thief may have written.

We did not have the serving node ask its partner, since that may be down just when the grant is confirmed.

**Cost.** A standby syncs its file for each rotation, and adds a record for each grant with consent when it starts.

**What is left.** A rotation that the standby never read is still only in its partner's file. That is one of the last quarter of a second, or one that was made while the standby was down until the restore. [2418](2418-a-restore-revives-credentials.md) stays open for it.
