# 407. On a ledger with many decimal places, one large payment fills a connector's limits

- State: fixed
- Class: E
- Takes: plain use
- Found by: a developer of the connector
- Tests: `TestSharesArePercentagesOfMoreThanOnePaymentCanMove`

**How it showed.** A connector had a hundred times the most that one payment can move, which is 2⁵³ units, and with 18 decimal places under one coin. After one such payment its corridor was full, and other wallets were told to expect nothing.

**Cause.** A limit is a percentage of the free money, and that was computed as a payment's amount is, with the same cap.

**The fix.** A limit may now be up to 2⁶², so that it can still be doubled.

**What it costs.** Nothing.

**The test.** It is a unit test of the pool, with that balance and with the largest. It fails without the fix.
