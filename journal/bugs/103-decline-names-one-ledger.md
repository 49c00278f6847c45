# 103. A hostile wallet keeps a quarter of a connector's money locked while locking almost none of its own

- State: open
- Class: C
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestAWalletThatHasItsMoneyBackKeepsNoneOfAConnectorsLocked`

**Seen at ccfae1d** (simulator): "2565 of the connector's 10000 is locked, and 0 of the wallet's, which never had more than 100 locked"; 1 of 1 run (deterministic), 0.5 s; the control passes.

**How it shows.** A wallet pays through a connector, with its own key as the receiver's. Once the connector has forwarded, it declines, and names only its own ledger. Its money comes back at once; the connector's stays locked until the deadline. It repeats with the same money until the corridor's limit stops it. Nothing is lost.

**Promise broken.** liquidity.md: a griefer pays by "locking its own"; without that it can keep only "about 1% of an account" idle.

**Cause.** Notaries push a verdict only to `Response.Ledgers`, which the signer chooses and nobody checks. The outgoing ledger asks only at the deadline (`sortOverdue` in `ledger/certificates.go`); `tickVerdicts` sweeps only after a link has ended. The connector sees its incoming escrow refunded and does nothing.

**A way to fix it.** Have the leader sweep its held atomic escrows every 10 s (two lines in `tickVerdicts`). Tried: this test passes, and so does the one for an escrow that follows its abort. The cost in questions at 50,000 held escrows was not measured, so sweep only old ones. A wallet still gets up to 10 s free. Better still: the connector passes the abort to its outgoing ledger.
