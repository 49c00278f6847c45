# 7860. When all of a ledger's disks stall by turns, its lead can move twice within a minute

- State: fixed
- Class: E
- Takes: syncs of up to a second on every replica
- Found by: CI
- Tests: `TestAReplicaThatWinsInPlaceOfASlowLeadersHeirKeepsTheLeadAsThatWould`, `TestDisksThatAreAllSlowAndUnevenMoveTheLeadOnceAtMost`

**How it showed.** The second of those tests failed after [a change that only made a replica write its history more seldom](../fewer-bytes-again.md), and so drew other random numbers. Its case with the slowest disks, played on 48 seeds, had a second new leader in 3 before that change and in 5 after it.

**Cause.** A slow leader's heir keeps the lead for a minute whatever its disk does, and so does that leader if it wins again. But an heir whose own sync is slow can lose its election to the third replica, which knew of no handover. That one then handed over in its turn.

**The fix.** The heir's requests for votes say that it stands for a slow leader's place, in a field that raft does not use there. Whoever has heard that, and wins before it hears from another leader, is treated as the heir.
To excuse every voter for the minute would have been simpler, but a slow replica that took over from a dead heir would then have kept the lead.

**Cost.** Such a winner keeps the lead for a minute though its disk is slow, unless that hangs.

**What is left.** One seed of the 48 still has two new terms with a leader. In it the same replica is elected twice, since votes that wait for syncs of 900 ms let another stand meanwhile. The lead does not move, but the ledger has none for 5 s.
The test does not fail by chance: in 20 runs, on one thread and on four, each of its twelve cases had the same digest of all its messages.
