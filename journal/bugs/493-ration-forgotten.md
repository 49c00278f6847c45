# 493. A pause of the notaries, or a new leader, lets dust use up a ledger's ration

- State: fixed
- Class: D
- Takes: a hostile member
- Found by: a tester of the ledger
- Tests: `TestARationOutlastsAPauseOfTheNotariesAndAChangeOfLeader`, `TestEveryReplicaIsToldOfTheRationEvenWithNoLeader`

**How it showed.** The notaries' small disks were at their floor. 2,500 pieces of dust fell due, and 20 honest escrows 6 s later. If the notaries were paused for 8 s across the dust's deadline, or the ledger's leader was restarted,
no honest escrow was refunded until there was space. It showed on real processes, after the fix of [bug 351](351-dust-uses-up-a-ration.md).

**Cause.** A leader that knows of no ration asks about all the dust at once. A notary's word lapsed after 5 s, and only the leader was told.

**The fix.** A notary that rations tells every replica, and a new leader starts from that. The word ages only while the notary answers echoes, since a silent one has not said that it has space.
A replica that leads before it has been told at all is [bug 494](494-ration-unknown-after-a-restart.md).

**What it costs.** While it rations, a notary sends four messages a second to each follower too, and answers their echoes. No format changes.

**The tests.** Both fail without the fix. Both cases were rerun on real processes.
