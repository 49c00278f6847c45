# 7201. After a restore from a backup older than its Open Payments, a wallet denies payments that were put back

- State: fixed
- Class: A
- Takes: a restore from a backup that was taken before the wallet first served Open Payments
- Found by: a review
- Tests: `TestPaymentsThatWerePutBackAreCountedThoughTheBackupIsOlderThanTheCount`

**How it showed.** Twice in some hundreds of runs on overloaded cores, a test took its backup just as the network started. After the restore, the read of a payment that had been made got 404, and still did 3 s later. Its repeat is then not known for one, and can pay again, though we did not go on to show that.

**Cause.** A row says how far payments are counted. With no such row the wallet took it that it had never counted, and began at the present. But the restore had lost that row, and reconciling had put payments back by then.
We first suspected that the wallet's stream was behind its question about arrears. A trace showed that it was not, and that the count had passed no payment at all.

**The fix.** On a restored ledger, a count with no row begins at the last point that the restore kept. That caused 7131 and left 7134, whose fix has replaced it.

**Cost.** A wallet that first serves Open Payments long after a restore reads its history from there, once.

**Why it was missed.** Tests take their backups once Open Payments runs, as a rule. The simulator and `lab/life` make no such calls, and the audit sees no answer of theirs.
