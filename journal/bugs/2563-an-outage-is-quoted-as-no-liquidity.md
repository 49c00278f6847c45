# 2563. A ledger's outage has quotes refused for a lack of money

- State: fixed
- Class: B
- Takes: a ledger on the route that is down for 30 s
- Found by: an independent trial
- Tests: `TestALedgersOutageIsNotQuotedAsALackOfMoney`

**How it showed.** A quote for 100 got `no_liquidity` and "send less", though the connector had 10^9 free. The same order waited, and was paid.

**Cause.** A connector tells wallets that it has no room on a ledger that is slow. They could not tell that from an empty account.

**The fix.** `Room` says that it is only paused. The quote is then given, as it was in the outage's first 30 s, and is not firm.

**Cost.** One field in that message.
