# 1529. The export reads all that has happened since its period

- State: fixed
- Class: E
- Takes: a day of millions of payments
- Found by: a tester
- Tests: `TestAnExportReadsOnlyItsPeriod`, `TestOldBalancesComeFromTheStoreUnlessItHasChangedThem`, `TestBalancesThatARestoreGaveUpAreNotShown`

**Cause.** The ledger kept no old balances, so the export worked back from the present ones. With 4,000 payments, it took 28 µs of CPU for each in its period, and 8.5 µs for each since. So a day that was years old was out of reach on a busy ledger.

**The fix.** A replica puts [a sheet of balances](../object-storage.md#old-balances) in its archive each day, and the export works back from the next of those. It reads no more than a day or so beyond its period, however old that is. Days before a ledger's first sheet are read up to that one.

**What we kept.** The export reads its period's whole records once, after a pass over brief ones for the totals. The wallet could do without that pass by writing the entries to a temporary file. By those figures that saves 30% of the whole, but the balances come first, so the answer would begin more than twice as late. A proxy's usual minute would then cover 3 million payments, and not 7.

**A test was replaced.** `TestAnExportReadsOnlyItsPeriod` gave the ledger no time in which to make a sheet. It now does, expects no page to begin among the 2,000 later payments, and compares the whole export with one that was made at the time.
