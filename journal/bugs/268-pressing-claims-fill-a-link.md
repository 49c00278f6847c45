# 268. Hundreds of hostile members and a lying ledger rob a connector, by filling its link with its own pressing claims

- State: fixed
- Class: A
- Takes: a hostile member
- Found by: a tester of the fix
- Tests: `TestALedgersLiesKeepAClaimFromALoneReplica`, `TestOnlyAClaimThatEarnsTimeOvertakes`, `TestALiarCannotUseUpAnEscrowsProof`, `TestAPayeeHasNoticeOfWhatFallsDueHoweverFarBehindItsStream`, `TestAPayeeKeepsTheTimeOfEscrowsThatAnotherSettles`

**How it showed.** A ledger with which the connector has a pair made up 30,000 well-signed executions. The connector claimed each on its other ledgers. While 600 members flooded one of those, a true claim was behind them in the link, and was read after the expiry. With three replicas and 300 members it was the same, since the copies filled the followers' links.

**Cause.** The limit of [bug 25](025-lone-replica-late-claim.md) leaves out pressing claims, because a ledger reads a payee as fast as its escrows fall due. But it was the *outgoing* ledger that said whether there was a claim, and whether it was pressing. A claim for an escrow that the incoming ledger does not hold, or that expires much later, earns no time there.
[Bug 267](267-claims-for-paid-dust.md) and [bug 302](302-burst-on-a-lacking-pair.md) had each mended one case of this.

**The fix.** Only the incoming ledger now has a say in which claims are hurried. [The ledger's page](../../docs/ledger.md#reserved-claims) has the rules.

- A connector or a standby keeps a table of the universal escrows that each ledger holds for it (`connector/held.go`). A claim overtakes other requests, or is copied to followers, only while its escrow is in that table, and only once the escrow is due by that ledger's own bounds.
- A claim for an escrow that no ledger has shown is hearsay. It is still sent, but is never pressing. It is proven as soon as the escrow is shown.
- Each held escrow has one proven claim, in a queue of the incoming ledger's own. Before, a liar that knew the true signature could tell it first, use up the escrow's proof, and say that there was no hurry.
- Dust can keep a stream behind, so the ledger sends a short notice of each escrow as it falls due, and the ID of each that settles, ahead of the backlog (`ledger/notices.go`).
- The ledger sets time aside from the moment at which a claim becomes pressing, which it did only for the last 4 s. An escrow still counts for 4 s after it has settled. So a thief gains nothing by executing dust whose claims are already in the link.

Many claims to a message would have saved only a constant part of the ledger's work, and a second connection would have had no more right to the ledger's time than the first.

**What it costs.** `Changes` has two new fields, `due` and `settled`, which older nodes skip. Upgrade ledgers first: an older one gives no notices, so a claim there is not hurried while the stream has yet to show its escrow.
A connector hashes the terms of each incoming universal escrow, and keeps about 100 bytes for it. At a lone replica, hearsay goes 32 to a round trip, so a start may take longer to drain. A standby no longer sends each claim to every ledger. None of this was measured.

**The tests.** The attack's lies all named one escrow, and the fix would have merged them into one claim. Each now names another. Its two controls take a minute each, and run only with `CONTROLS=1`.

| | Runs | The connector's escrow, after the thief's claim |
|---|---|---|
| Without the fix, three cores | 1 | refunded, after 9.1 s |
| With it, three cores | 2 | executed, after 0.8 and 1.3 s |
| With it, eight cores | 2 | executed, after 0.3 and 0.4 s |
| With it, three replicas and 300 members, eight cores | 1 | executed, after 4.9 s, which is when the followers pass a copy on |

The first row has the lies as they were. Three of the runs with the fix are from before the ledger's 4 s were lengthened.

`TestOnlyAClaimThatEarnsTimeOvertakes` fills the link in four ways, for a connector, a standby and a follower. Without the fix, and with escrows shown in place of notices, the true claim was behind all 500 others in each of the twelve, and in the three forms of `TestALiarCannotUseUpAnEscrowsProof`.
The two tests of the ledger are of what is new, and were not run without it. `TestAPressingClaimDoesNotWaitForAPlace` used to expect that hearsay would be hurried. Its escrows are now ones of which the ledger has given notice.
