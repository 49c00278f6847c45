# 7406. A gateway drops a purpose that is in a message's group header

- State: fixed
- Class: E
- Takes: a hub puts `PmtTpInf` in `GrpHdr`
- Found by: an independent trial
- Tests: `TestWhatAMessageSaysOfAllItsTransactionsIsPassedOnOrRefused`

**How it showed.** A valid pacs.008 had the purpose `SALA` in its group header. It was settled, and the other hub never saw the purpose, though the guide says that it arrives whole or the payment is rejected.

**Cause.** The gateway read only the transaction. So it also dropped `SplmtryData` beside the transaction, and a pacs.004's reason in `OrgnlGrpInf`.

**The fix.** Those three are added to the transaction as the message is read, unless it has the same itself. They then count towards whether a message is a repeat, and are passed on or refused as its own would be.

**Cost.** A message with `SplmtryData` of its own, or with different `PmtTpInf` in both places, now gets `RJCT FF01`.
