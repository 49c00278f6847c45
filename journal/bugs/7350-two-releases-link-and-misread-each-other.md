# 7350. Nodes of release 4.3 link with later ones, and then stop or misread them

- State: fixed
- Class: D
- Takes: a rolling upgrade from release 4.3 to the work that followed it, which was never released so
- Found by: a review, and an independent trial
- Tests: `TestAnUpgradeOfARunningNetworkLosesNothing`, `TestAnUpgradeKeepsEverything`, `TestABackupOfAnEarlierReleaseCanBeRestored`, `TestTheBackupsAndArchivesOfAnEarlierReleaseStayInUse`

**How it showed.** A replica of 4.3 that had to copy an upgraded peer exited at `a block of records has version 3`. A busy notary could not go back, though no ledger had been upgraded. By reading, an old ledger would pass over `List.Before`, and answer a read of Open Payments' shelf with other rows.

**Cause.** That work was written while format 4.3 and `relay/4` could still change, and 9966010b then released both.

**The fix.** The format is 4.4 and the links are `relay/5`. A history refers to its log only from that revision. A replica's first start checks that universal payments are drained, and marks its folder `format-4.4`, which 4.3 refuses.
`lab/upgrade` has a network that 4.3 filled, with payments held, and runs that release's own program.

**What else we weighed.** A rolling upgrade would need a gate on each of the new blocks, stubs, values and fields, each with code that serves only old programs. We chose one stop.

**Cost.** Every firm stops at once, as for the release before.
