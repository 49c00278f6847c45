# 5140. A connector loses a payment that it took over, though its other node is up and ready

- State: fixed
- Class: A
- Takes: a pair that only one node's file had, the replacement of that node, and then the loss of the other together with the home ledger
- Found by: an independent trial (G14)
- Tests: `TestAReplacedNodeClaimsAPaymentThatItsPartnerTookOver`, `TestAWaitingNodeIsReadyWithoutALedgerThatItsPartnerHasLeft`

**How it showed.** The second node took over a universal payment on a pair that its own file lacked. The first was replaced as the guide says, and reported ready. The second was then lost, with the home ledger, and the origin was away.
The receiver accepted, and the connector lost 50,000. The first node could reach both ledgers, and watched neither. The release before had no such loss, since its waiting node watched every ledger.

**Cause.** The active node named only the ledgers of its own pairs. What one node had been told was not passed on to the next.

**The fix.** Its answer has a second list, of every other ledger on which it follows payments because either node has had a pair there. The waiting node watches those too, and remembers them on its disk.

**Not chosen.** One list would have changed no message. But a waiting node is not ready until it has caught up with each ledger on that list, and a connector may long since have closed its account on a former one.
We also leave out the ledgers that a restarted node watches only in case. Nobody chose those, and one that lied could have itself remembered for good.

**What remains.** If both nodes lose their disks, and neither file has the pair, only the active one claims on it.

**Cost.** `Venues` has one more field. A waiting node keeps a link to each former ledger, as the active one does.

**Why our checks missed it.** The model has the pair dropped only when its payments have ended, and checks only the short gap. The simulator's seeds and `lab/life` give both nodes the same pairs, and the one test with two files had no takeover.
