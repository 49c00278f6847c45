# 3416. A price feed stops, and its pair is withdrawn with no log line, metric or alert

- State: fixed
- Class: E
- Takes: a feed that stops
- Found by: an independent trial
- Tests: `TestAConnectorShowsWhatItRunsOutOf`, `TestALateFeedIsLowBeforeItsPriceEnds`, `TestAWalletShowsWhatItRunsOutOf`, `TestANotaryWarnsOfACharterThatIsNotRenewed`

**How it showed.** Quotes got `no_route` for 15 s, and nothing at the connector had changed.

**Of the same kind.** A connector's money and ceiling, a wallet's certificate, tokens, float and pool, and the provider's word after a restore could each stop business with no alert.

**The fix.** Each is a [shortage](../watching.md#shortages), which shows in the log, the status, the metrics and the alerts, first as low and then as out. [The manual](../../docs/operations.md#what-can-run-out) lists them.
