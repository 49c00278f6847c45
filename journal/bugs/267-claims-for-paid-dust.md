# 267. A thief fills a connector's link with claims for escrows that have already paid it, and takes its money

- State: fixed
- Class: A
- Takes: a hostile member
- Found by: a tester of the fix
- Tests: `TestAnEscrowThatHasPaidUsIsNotClaimed`, `TestPaidDustKeepsAClaimFromALoneReplica`

**How it showed.** A thief paid itself 8,000 cents through the connector, and executed their incoming escrows itself. While 600 members flooded the incoming ledger, it claimed the dust on the outgoing one, and then a large payment. The connector's claim for that was behind the 8,000, and was read after the expiry. This is a way round the fix of [bug 25](025-lone-replica-late-claim.md).

**Cause.** The connector claimed escrows that it knew to have executed. Pressing claims enter a link without limit, and a ledger sets time aside only for escrows that it still holds.

**The fix.** It no longer claims those. Other ways to fill the link with pressing claims remained, and were [bug 268](268-pressing-claims-fill-a-link.md).

**What it costs.** Nothing.

**The tests.** The first failed without the fix, and passes with it. The second is the case that first showed it. Its finder lost the payment in two runs of two, on three cores. With the fix it was paid in three runs of three, after 0.2 s, on eight cores.
