# 1520. A restore that loses a provider's first deed undoes its freezes in silence

- State: fixed
- Class: A
- Takes: a restore from a backup that is older than the provider's first deed
- Found by: a tester
- Tests: `TestARestoreThatLosesAProvidersFirstDeedStillHalts`

**Cause.** The row that halts orders after a restore was written at the first deed, and so was lost with it.

**The fix.** Once the ledger is restored and the wallet's disk is gone, no data tells a provider that has frozen from one that has not. Only its configuration can.
So a freeze is refused unless `freezes = true`, and that setting writes the row at every load. On a restored ledger the row is born in doubt, so setting it there halts orders until one confirmation.

Halting after every restore would need no setting, but would stop the payments of every provider that restores as it always has. A mark on the wallet's disk is lost in just the disaster that needs a restore.
