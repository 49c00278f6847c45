# 7068. A payout's `--dry-run` shows a price that the payout then refuses

- State: fixed
- Class: E
- Takes: a payout with no limit, and a dear quote or no price of the connector's own
- Found by: a review
- Tests: `TestAQuoteIsRefusedAsItsPayoutWouldBe`

**How it showed.** In a test, a quote of 11% above the connector's own price was answered, and its payout is refused as `too_expensive`.

**Cause.** The fix of [5190](5190-a-provider-has-the-desk-bring-all-its-money.md) put its bound only in the payout.

**The fix.** Both use one function.
