# 8023. After notaries get fresh stores, one old replica disk can lose confirmed transfers

- State: fixed
- Class: A
- Takes: a recalled demotion, fresh stores at most notaries, and then a replica on a disk from before the recall
- Found by: an independent trial
- Tests: `TestRegistrarsThatHaveLostTheirStoresDoNotDenyARecall`, `TestALeaderTellsRegistrarsThatHaveLostTheirStoresOfADemotion`

**How it showed.** C was demoted and B died. A had the demotion [recalled](../registrars.md#recalls), and confirmed a transfer with C. Three notaries then copied their stores afresh, one at a time, as their guide allows.
Later A started on an old disk beside B. The registrars said that there had been no recall, the two elected a leader, and C's log was overwritten. No release had this.

**Cause.** A registrar took a ticket that it did not know for one that had never been recalled. Its register is not among what it copies from its peers.

**The fix.** A registrar now says nothing about a ticket that it does not know. Only a leader can open one: as it proposes the demotion, and again every 3 s, once a majority has confirmed that it still leads. So a fresh store learns of a demotion that stands, and never of one that a recall has ended.

We turned down having leaders repeat their recalls, since a ticket would then have to be kept for ever, and a ledger that was down meanwhile could not.

**Cost.** A sync at each registrar for a demotion. If most registrars get fresh stores while the ledger has no majority, a restart beside a demoted replica needs that replica or a vouch, as in [8022](8022-a-restart-beside-a-demoted-replica-waits-for-notaries.md).

**Why it was missed.** The model's registrars never forget, and the random test had only one that did. The simulator, `lab/life` and `lab/check` never put a recall, three fresh stores and an old disk in one run.
