# 623. A connector never logs a loss on a ledger that it has forgotten, if that ledger is silent until its next restart

- State: fixed
- Class: E
- Takes: a rare fault
- Found by: a developer of the connector
- Tests: `TestALossOnAForgottenLedgerThatWasSilentIsReported`

**The fix.** Each ledger without a pair now has a mark of its own, once it has answered (`connector/loss_late.go`). When it next answers, it is asked about the escrows that expired between its mark and the account's. Ledgers that never answer cost nothing. The bound of 16,384 expired escrows in one run stays. The rest of this page is from before it.

**How it shows.** This is what remains of [bug 622](622-loss-on-a-forgotten-ledger.md). The connector has missed a claim, lost its disk, and started with no pair on the outgoing ledger. That ledger is out of reach for the whole of this run.
No later run logs the loss. The money was lost in any case. Nor are ledgers without a pair asked about more than 16,384 of one account's expired escrows in a run.

**Cause.** The mark of the search for losses does not wait for ledgers on which the connector has no pair.

**Why it is open.** No fix was tried. Most such ledgers never answer, so a mark that waited for them would never move, and every start would report the same losses again. A fix needs a mark for each pair of ledgers, which changes the file's format.
