# 2407. A connector with a standby can miss a claim on a pair that the standby's file lacks

- State: open
- Class: A
- Takes: an operator's mistake, a takeover and two failovers
- Found by: a review
- Tests: `TestAWaitingNodeClaimsAtOnceOnAPairThatItsFileLacks`, `TestAHomeLedgerCannotRestartBothNodesAtOnce`

**How it would show.** This is item K7. The gap of `standby_claims` has no room for a time in which neither node claims, together with two failovers at their bounds. There were two ways to such a time. No loss has been seen.

**Fixed: a lying home ledger.** It could make both nodes active, wait until neither had a waiting core, and depose both. Now a node that another of its ledgers turns away runs a waiting core beside its active one, and that core goes on when it is deposed.

**Open: a pair that the waiting node's file lacks.** That node looks at the ledger only once it has taken over, or its home has been away for a while: see [bug 1883](1883-waiting-node-lacks-a-pair.md). The guide says to add a pair to the waiting node first.

**Ways to fix it,** not built. A waiting node could watch every ledger, but each would then sound every replica in the network. It could follow the letters of incoming escrows, but that finds only a missing outgoing ledger. The home ledger could pass each node's ledgers on to the other, which takes a new message.
