# 5101. A leader whose syncs take about a second keeps the lead for up to 3 s

- State: open
- Class: E
- Family: overload
- Takes: a leader's disk that is slow, and not hung
- Found by: an independent trial (G10)
- Tests: `TestALeaderWhoseSyncsTakeASecondIsReplacedWithinTheFailover`

**How it shows.** This is what [bug 5100](5100-a-slow-disk-keeps-the-lead.md) has left. With syncs of 0.3 to 1.15 s, another replica leads only after up to 2.6 s, and that bug's test allows 3. The ledger publishes 1.5 s for a failover. In this test it takes 1.8 s with syncs of 750 ms, and 2.4 s with 850.
The leader does commit meanwhile, once in each sync. We have seen no payment lost by it, but the excess comes out of a connector's gap.

**Cause.** One sync counts for at most two thirds of the evidence that moves the lead, so that a single stall moves nothing. It takes two of them, and then the handover.

**The fix to try.** Hand over during the second slow sync, once the followers have saved its entries, and not at its end. Or publish a failover that covers this. Handing over at the first was turned down, since one stall is common on a sound disk.
