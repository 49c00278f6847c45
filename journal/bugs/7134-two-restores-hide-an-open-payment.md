# 7134. Two restores hide an Open Payments payment that was put back, and its repeat pays again

- State: fixed
- Class: A
- Takes: a restore from a backup that is older than Open Payments, and another restore before that is turned on again
- Found by: an independent trial
- Tests: `TestPaymentsThatWerePutBackAreCountedThoughTheBackupIsOlderThanTheCount`

**How it showed.** An invoice of 7,000 was paid, lost in a restore and put back. After a second restore, its repeat paid again.

**Cause.** With no row to say how far it had counted, the wallet went back only to the latest restore (7201). Any restore may have lost that row.

**The fix.** It reads the history since the earliest, as a backlog that holds up no new bill. See 7131.

**Cost.** A wallet that first serves Open Payments on a restored ledger reads that history once.

**Why it was missed.** The test of 7201 had one restore. The simulator and `lab/life` make no Open Payments calls, and to `lab/check` and the audit the repeat is another payment.
