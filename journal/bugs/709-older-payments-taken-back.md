# 709. A connector logs no loss when a restore takes back a payment from before its start, or from thousands of payments ago

- State: open
- Class: B
- Takes: an operator's act
- Found by: a developer of the connector
- Tests: `TestARestartedConnectorReportsWhatARestoreTakesBack`

**How it shows.** This is what remains of [bug 708](708-completed-payment-taken-back.md). A payment is completed, the connector restarts, and the incoming ledger is restored from before the payment. No loss is logged. It showed in a unit test.
By reading, the same holds if the connector is down during the restore, or has since been paid over 2,048 to 4,096 times on that ledger. In that last case the earnings also keep the payment. The balances that it shows are right.

**Promise broken.** P49: a connector logs each loss with its cause.

**Cause.** A connector keeps no history, and the restored ledger has no trace of what it has lost.

**What was tried.** The fix of bug 708 keeps the latest payments in memory, which must be bounded and ends with the process.
We looked at the outgoing ledger's history, which has every payout, and did not build on it. It does not name the incoming ledger or amount, and with consents its slot's key hides the incoming escrow's ID.

**A way to fix it.** A connector could keep a log of its payments on disk, with each ledger's cursor, and check it backwards after a setback or a start.
