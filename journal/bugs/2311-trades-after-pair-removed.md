# 2311. A connector's desk calls paid trades `lost` and `kept`

- State: fixed
- Class: B
- Takes: a pair given up, then a lost disk
- Found by: an independent trial
- Tests: `TestATradeOnAForgottenLedgerIsNeitherLostNorKept`

**How it showed.** This is finding F11. A connector gave up its pairs with a ledger, and later lost its disk. Its desk then called paid trades with that ledger `lost` and `kept`.

**Cause.** It read only the ledgers that its pairs and its disk named, and took a half that it had not looked for to be missing.

**The fix.** A payout's note, or an incoming escrow's letter, names the other ledger, and the report then reads that one too. If it has left the directory, or the letter no longer opens, the movement is `untraced`.

**Not chosen.** Reading every ledger that greets the connector. One that nobody chose could then make up trades, or stall every report.

**Cost.** Such a report needs that ledger to be up.
