# 2658. Payments and places that a thief of a wallet's key wrote are still believed

- State: fixed
- Class: B
- Takes: the theft of a wallet's key
- Found by: a review
- Tests: `TestAPaymentThatAThiefWroteIsCheckedAgainstTheLedger`, `TestBillsAreCountedThoughAThiefMovedTheirPlace`, `TestTheCoreIsToldOfPaymentsThoughAThiefMovedItsCursor`, `TestWebhooksGoOnThoughAThiefWroteOffWhatWasToCome`

**How it showed.** An outgoing payment of Open Payments that nobody had made read as paid. The thief could also move the places up to which webhooks, bills and a bank's core have followed the ledger, so that they skipped payments long after the remedy.

**Cause.** Since [bug 1268](1268-rows-outlive-a-theft.md) these rows were marked as in doubt, but their readers took no notice: after a restore they are old, and never false.

**The fix.** What the ledger can show is taken from the ledger.

| A row from before the theft | Now |
|---|---|
| An outgoing payment that has ended | It gets its key's outcome when it is first read or listed. While that cannot be read, it shows `inDoubt`. |
| The core's cursor | The whole history is posted again, behind the new payments. |
| The place of bills, and what webhooks owe | Nothing after the remedy is skipped. The older bills are in doubt already. |

**Cost.** One pass over the history for a bank, after a theft and after each later restore, and one read and one write for each old payment that is read. Neither was measured.

**What remains** is the rows that the ledger cannot check: [bug 2762](2762-a-thiefs-settings-stand.md).
