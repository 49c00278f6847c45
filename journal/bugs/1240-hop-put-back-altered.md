# 1240. A cheat puts back a connector's incoming hop for less, and no break is listed

- State: fixed
- Class: A
- Takes: a cheating connector, after a restore
- Found by: a tester of reconciling, before its release
- Tests: `TestAConnectorIsNotCheatedByAHopThatIsPutBackAltered`, `TestAFrozenPayoutIsNotReleasedForLessThanWasAgreed`, `TestAPayerCannotMendABreakWithATrifle`

**How it shows.** The payer reinstated its slot with the same terms, but for an amount of 1 or to another payee. The next connector took that as paid, and even released a frozen payout for it.

**Cause.** Connector and ledger matched a hop by its payment alone.

**The fix.** The connector compares the incoming escrow with its own sealed note, and the ledger ends a break only for its payee and its amount.
