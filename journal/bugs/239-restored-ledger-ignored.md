# 239. After a ledger is restored from a backup, its wallet and connectors ignore it, or fail atomic payments, until they are restarted

- State: fixed
- Class: D
- Takes: outside the assumptions
- Found by: a tester of the core
- Tests: `TestALowerTermIsFollowedOnlyOnceTheLeaderIsGone`, `TestACharterIsSentAgainToALedgerThatHasLostIt`

**How it showed.** Every replica was given a backup. If the ledger had had an election since that, its wallet and connector stayed unready for good. If it had adopted a charter since, atomic payments were refunded as `stalled`.

**Cause.** A ledger's client remembered for good the highest term that it had seen, and which charters the ledger had.

**The fix.** A client forgets the term when it loses the leader, and greets again a replica that it had passed over for its lower term. It forgets the charters at each change of leader, and learns them from the new stream.

**What it costs.** A client that has lost its leader may follow a deposed one, until it hears from a later. An escrow that is prepared before a new leader's first `Changes` sends its charter first, which takes a round trip. Neither was measured. Wallets and connectors still remember the transfers that the restore lost, so the guide still says to restart them.

**The tests.** Both are deterministic, and fail without the fix. The first cases were rerun on real nodes, once each: a lower term with one replica and with three, and a lost charter with one. All were ready, and a payment in each mode was paid.
