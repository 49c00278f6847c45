# 3722. A thief of a wallet's key can have its letters believed after the revocation

- State: fixed
- Class: C
- Takes: the theft of a wallet's key, and an account from which to make escrows afterwards
- Found by: an independent trial
- Tests: `TestAThiefsUnrecordedHistoryEndsAtTheRevocation`

**How it showed.** The row `unrecorded` lists the cursors at which an earlier release told of payments and kept no records. Within those, a letter is believed though its key is revoked. The table of [kinds of rows](../kinds-of-rows.md) let it stand after a theft,
so a thief could extend it into the future. A customer's history would then show the thief's later escrows as payments from any sender. The test shows that the row stood, and `choices_test.go` of `receive` what it makes the wallet believe. The whole attack was not run.

**The fix.** A wallet that has been robbed ends those stretches at the ledger's present cursor, before it serves. What is left covers only escrows for which the thief could have written records itself.
To withhold the row would take from customers' histories the payments of which the first release told them.

**The tags' secret stays harmless,** by reasoning alone. A thief's write deposes the wallet, which then tags orders with the thief's secret, and a restore that keeps the row needs that same secret for their repeats. To withhold it would change those tags, and those of a wallet whose entry was made afresh.
If the restore loses the thief's write too, a pooled receiver whose own ledger is restored may be credited twice. That is no more than the thief could have paid it.
