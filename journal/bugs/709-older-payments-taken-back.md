# 709. A connector logs no loss when a restore takes back a payment from before its start, or from thousands of payments ago

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: a developer of the connector
- Tests: `TestAConnectorWithoutItsDiskListsAndReportsWhatARestoreTakesBack`, `TestRestoreSeeds`, `TestLedgersReconcileUnderLoad`, `TestARepeatIsANewPaymentIfEveryHopIsLost`, `TestAStrangersLedgerCannotFillOurMemory`

**How it showed.** This is what remained of [bug 708](708-completed-payment-taken-back.md). Payments were completed, and the incoming ledger was restored from before them. P49 has a connector log each loss.
On real processes, with one run in each cell and both modes mixed:

| Case | Payments lost | Logged before | Logged now |
|---|---|---|---|
| The connector restarts, and then the ledger is restored | 50 | 0 | 50 |
| It is killed, and is down during the restore | 50 | 0 | 50 |
| It keeps running | 6,000 | 3,972, and a wrong margin | 6,000, and the true margin |
| It is down while both ledgers are restored | 0 | Not run | 0 |

**Cause.** A connector remembered only its latest payments, in memory, and the restored ledger has no trace of what it has lost.

**The fix.** It also writes them to disk, in pages of 1,024, and keeps 1,024 pages for each incoming ledger (`connector/takings.go`). The newest page has the ledger's cursor.
At a setback, or at a start that finds the cursor to have jumped, it asks the ledger about every page, and writes off what is missing as it does for those in memory.
A page is rewritten without its losses once they are in the log, and the saved cursor moves only when the check is over. So a crash may have one page's losses logged twice, but does not end the check.

**What it costs.** Up to about 130 MB of disk for each incoming ledger, and one file of up to 130 KB written each second, with no sync. No payment waits for it, but a stop does.
After a restore the ledger is read once for each payment kept, at most 10,000 times a second. A plain restart reads nothing, unless the ledger was restored in the ten minutes before the last write, or has made 16 million changes since.
The check waits while the outgoing ledger of a missing payment is down. The pages are a new stored format, which earlier releases ignore. The effect on throughput was not measured.

**The tests.** They fail if nothing is written, but for the last, which checks the bound. The first used to restart the connector with an empty disk, and in that form is now the test of bug 780.

**What is left.** See [bug 780](780-unwritten-payments-taken-back.md).

**Since then,** [reconciling](../reconciling.md) has replaced this fix, and its tests.
