# 435. After an upgrade, all but one replica lack founders until they restart again, so the ledger neither salvages a log nor notices a majority of new disks

- State: fixed
- Class: A
- Takes: a rare fault
- Found by: a tester of the ledger
- Tests: `TestMarkerFilesBecomeASuperblock`, `TestAnUpgradeKeepsEverything`

**How it showed.** It was found by reading, and then shown in simulation. Replicas are upgraded in turn from a release without founders. If one of the first two then set a log aside, the ledger stopped as in [bug 434](434-damaged-founders.md).
If it was the only one to keep its disk, two new disks joined it without the operator's word that the old machines were off, which [bug 286](286-two-frozen.md) needs.

**Cause.** A disk took founders only at a survey that no replica of an earlier release answered, and only the last to be upgraded has such a survey. The documents asked for a second restart. A disk without founders looks like a backup that is being restored.

**The fix.** A running replica that has no founders asks its peers twice a second. It takes the founders of one that counts this very process among them, as the last to be upgraded does (replication/past.go).
Until the last replica has been upgraded, the ledger still lacks both protections.

**What it costs.** Two small messages a second to each peer, while an upgrade is unfinished. No format changes.

**The tests.** Without the fix the first says "waited 30s for every replica to serve", and the second that L/1 "should wait because a majority of the replicas have new disks".
On real processes, all three replicas had the same `founders` two seconds after an upgrade in turn (one run).

**Since then.** The mechanism of this fix has been replaced, and its tests went with it. The list above has [what covers the bug now](../replaced-tests.md).
