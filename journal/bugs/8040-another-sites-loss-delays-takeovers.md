# 8040. Loss on another site's line delays every takeover by 4 s, even after a kill

- State: fixed
- Class: E
- Takes: a site that has one of a ledger's followers, and loses 10% of its packets
- Found by: an independent trial
- Tests: `TestAnotherSitesLossDoesNotMakeAReplicasLineSeemFull`, `TestLossDoesNotDelayATakeoverByAPartnerWhoseLineIsSound`, `TestLossDoesNotDelayTheTakeoverOfANodeThatRefusesLinks`, `TestAReplicaIsToldWhenBothOfAPairsAddressesRefuse`, `TestAFullMachineExcusesNoStallOnALossyLine`

**How it showed.** A wallet's two nodes, its ledger's leader and one follower lost nothing. The active node was killed, and its partner was told after 3.4 s. With a busy leader, a node that was cut off waited 8.3 s. No release has this, since it came with [the cure for full lines](../full-lines.md).

| Cause | Fix |
|---|---|
| One lossy follower, with the callers at its site, made the leader think that its own line was full. | Every follower that answers must show the loss. |
| A node on a lossy line was given time even if its partner's line was sound. | Both lines must be lossy. Otherwise one takeover ends the trouble. |
| On a lossy line no end of a link counted, since a change of route looks like one. | A link tells a replica when a dial was refused at both addresses. |
| A stall on a lossy line was passed on only as loss, so a busy machine excused it. | It is passed on as both. |

**What stays.** If the leader's lines to both nodes keep losing packets, a node that hangs or is cut off still has 4 s more. The ledger is then beyond its bounds.
We turned down letting a stall end that wait. At 20% loss each way, three sendings in a row go unanswered for about one echo in twenty, so live nodes would be replaced all the time.

**Cost.** A leader knows that its own line is full only once each follower's link has needed a repeat. We have not played the table of full lines again.

**On processes.** With 10% loss at the other site, the partner was ready 0.24 and 0.17 s after a kill, and 0.78 s after a cut. With 20% loss on the leader's own line, where local payments took up to 2 s, it took 3.1 s after a kill and 7.7 s after a cut. These are single runs on shared cores.

**A review.** The test of a lossy line now has both lines lossy, with the same bounds of 3 to 5 s. That is as strict. Its old case, with one lossy line, is what this fix changes, and `TestLossDoesNotDelayATakeoverByAPartnerWhoseLineIsSound` holds such a line to 1 s.
