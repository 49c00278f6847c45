# 7503. A busy ledger that is restored never opens

- State: fixed
- Class: D
- Takes: a restore that has lost some thousands of payments, a few of them refunded
- Found by: an independent trial
- Tests: `TestCommandsThatAShutLedgerRefusesDoNotHoldUpAWalletsRows`, `TestRecordsThatWaitForALedgerToOpenDoNotShutOutReplays`

**How it showed.** A ledger lost 12 s at 1,500 payments a second, of which 2% were refunded. Reconciling stopped for good after some 9,000 changes. The connector waited for the wallet, and a restart of that did not help.

**Causes.** A restored ledger refuses `Void`, `Prepare` and `Receive` as busy until it opens. The wallet records each incoming payment that is put back, so thousands of those wait. Two things that the opening needs were behind them.

1. The wallet answers the replay of a refund once it has written a row. That `Write` shared their window of 4 MB, which was full.
2. The wallet drops a connector's replays of refunds while 4,096 requests are queued for that connector, and it counted those records. With only the first mended, reconciling stopped after 17,800 changes.

**The fix.** A wallet's rows and its term have a window of their own. The bounds on replays leave out the commands that wait for the opening. In one run the ledger then opened after 60 s and 45,112 changes.

**Cost.** None. The wallet still repeats a full window of those commands every 50 ms while the ledger is shut, which was 35,000 a second here, and reconciling slowed as they grew.
