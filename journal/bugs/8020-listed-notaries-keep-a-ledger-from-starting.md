# 8020. Notaries that are listed and never run can keep a ledger from starting

- State: open
- Class: E
- Family: faults
- Takes: a restart of every replica, no `[trust]` on them, a connector that is down, and idle newcomers in the directory
- Found by: an independent trial
- Tests: `TestNotariesThatNeverRunKeepNoLedgerFromStarting`, `TestRegistrarsWithStaleHeadsDoNotStandInForAQuorum`

**How it shows.** The keeper listed three notaries that nobody trusted, and that were not running. After a restart the ledger served nobody, and refunded no atomic escrow, until a connector came back. One newcomer was enough if a real notary was down too.
Pin the replicas' notaries in `[trust]` to prevent it. A vouch ends it.

**Cause.** A replica with no `[trust]` chooses its [registrars](../registrars.md) from the whole directory, and waits for a quorum of them.

**What failed.** We let such a start go on after 1.5 s, once two notaries had shown heads that its disks have ([the patch](../two-registrars-will-do.patch)). That ended the wait on real processes.
But a second trial had two of four notaries down while the ledger committed, and only those two up when it started on old disks. It served, and lost three confirmed transfers. That is worse, so we undid it, and the second test keeps it out.

**What to try.** Keep in the log which notaries have ever answered as registrars, and count the quorum among those.
