# 3520. A history or a statement gets no answer while a restored ledger is shut

- State: fixed
- Class: D
- Takes: a restore, and a payment in that history whose record is lost or was never written
- Found by: CI
- Tests: `TestAHistoryThatNeedsARestoredLedgerToOpenIsUnavailableUntilThen`

**How it showed.** A restore of the first release's backup left a ledger shut, and a test's read of a history was still open after four minutes. The operator is sent to such records just then, to trace the breaks that keep the ledger shut.

**Cause.** An incoming payment that has no record is given one when it is first read. A shut ledger answers that write with `busy`, and its client repeats it for ever.

**The fix.** Before a read writes a record on a restored ledger, the wallet asks whether that has opened. If not, the read is `unavailable`. A page whose payments all have records is answered as before.

**Not chosen.** The read could judge the payment and not record it. But what we tell of a payment must stand, and the ledger may yet put a lost escrow back.

**Cost.** One more read for each record that a history has to write, on a ledger that was ever restored.
