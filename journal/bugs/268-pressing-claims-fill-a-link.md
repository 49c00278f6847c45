# 268. Hundreds of hostile members and a lying ledger rob a connector, by filling its link with its own pressing claims

- State: open
- Class: A
- Takes: a hostile member
- Found by: a tester of the fix
- Tests: `TestALedgersLiesKeepAClaimFromALoneReplica`

**How it shows.** A ledger with which the connector has a pair makes up 30,000 well-signed executions. The connector claims each on its other ledgers. While 600 members flood one of those, a true claim is behind them in the link, and is read after the expiry. With three replicas and 300 members it is the same, since the copies fill the followers' links. Neither the lies nor the flood does it alone. The test lost the payment in two runs of two on three cores, and in one of one on eight.

**Cause.** The limit of [bug 25](025-lone-replica-late-claim.md) leaves out pressing claims, because a ledger reads a payee as fast as its escrows fall due. But these claims are for escrows that it does not hold, and earn no time. By reading, three more cases should do the same: dust whose incoming escrows are executed just after the connector has claimed them, the claims that a restart repeats, and a standby's.

**What has been done.** The connector does not claim what it [knows to have paid it](267-claims-for-paid-dust.md). A ledger with which it has no pair gets 32 claims in a link at most. Neither helps this test.

**Ways to fix it.** None has been tried. The same limit for every claim on another ledger's word would be too slow for a standby or a restart, whose claims are all of that kind. Such claims would have to wait at the connector while the link is unread, in the order of their held escrows' true expiries, and be dropped when those settle. Or claims could go many to a message, or on a connection of their own.
