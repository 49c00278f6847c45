# 2407. A connector with a standby can miss a claim on a pair that the standby's file lacks

- State: fixed
- Class: A
- Takes: an operator's mistake, a takeover and two failovers
- Found by: a review, and again by a later one (K11)
- Tests: `TestAWaitingNodeClaimsAtOnceOnAPairThatItsFileLacks`, `TestAHomeLedgerCannotRestartBothNodesAtOnce`

**How it would show.** This is item K7. The gap of `standby_claims` has no room for a time in which neither node claims, together with two failovers at their bounds. There were two ways to such a time. No loss has been seen.

**A lying home ledger.** It could make both nodes active, wait until neither had a waiting core, and depose both. Now a node that another of its ledgers turns away runs a waiting core beside its active one, and that core goes on when it is deposed.

**A pair that the waiting node's file lacks.** That node looked at the ledger only once it had taken over, or its home had been away for a while: see [bug 1883](1883-waiting-node-lacks-a-pair.md).
It now watches every ledger from its start, as a standby that only claims and a restarted connector already did. The timer on its home is gone.

**Not chosen.** The home ledger could pass each node's ledgers on to the other. A home that lies, is down or has an earlier release would then leave the same gap.
The nodes could tell each other, under a lease. They need not be able to reach each other, and a busy start would end every lease at once. To follow the letters of incoming escrows finds only a missing outgoing ledger.

**Since replaced.** The cost below made [bug 2100](2100-national-with-standbys-never-starts.md), so the two nodes now [tell each other](../standbys-watch-their-own.md).

**Cost.** A waiting node has a link to every replica in the network, and writes to each twice a second at the usual bounds. On `meridian`'s network that is 120 links a node, and 36,000 if all 300 connectors have standbys. That is a count, and was not timed.
