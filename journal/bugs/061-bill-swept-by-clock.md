# 61. A wallet's clock that is over a month ahead for some seconds deletes every open Open Payments bill

- State: open
- Class: A
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAnOpenBillOutlastsAClockThatIsAheadForAMoment`

**Seen at ccfae1d** (real nodes in one process): "want relay.open=true, got 404 ... there is no such incoming-payment"; 2 of 2 runs, 12 s each; the control passes.

**How it shows.** A merchant makes an incoming payment. The wallet's clock is a year ahead for twelve seconds, and is put right. The bill is gone for good. No money moves wrongly, and the merchant can make a new bill. Such a step is rare: it must pass the bill's expiry by a day.

**Promise broken.** guides/application.md: "Whatever a wallet has confirmed is synced to its disk", and is gone only if that disk is lost, is corrupt or goes back in time.

**Cause.** `Server.Run` (`openpayments/server.go`) calls `store.sweep(s.now())` every 10 s. That deletes for good on one reading of the wallet's own clock. Quotes and grants without consent go the same way.

**A way to fix it.** Sweep by a time that advances no faster than the process's monotonic clock, starting from a time that the ledger has confirmed or from the last sweep's. Late sweeping only takes room. Not tried. Mend it together with the sweep that runs before the recount on an old disk.
