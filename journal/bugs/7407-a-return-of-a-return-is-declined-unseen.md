# 7407. A hub is told that the receiver declined a payment which the other hub never saw

- State: fixed
- Class: B
- Takes: a hub returns a return, or writes "Return of" and a payment's ID as its remittance
- Found by: an independent trial
- Tests: `TestAReturnCanBeReturnedAndAMemoMakesNoReturn`, `TestAMemoMakesNoPaymentAReturn`, `TestAReturnWaitsForItsOriginalsCommit`

**How it showed.** A hub sent back a return that it had been credited, and got `RJCT` with "the receiver declined". The other hub accepts everything, and had not been asked. The same befell a pacs.008 to the first debtor whose `Ustrd` was "Return of" and the first payment's ID.

**Cause.** The receiving gateway made the wrong kind of message from the party data, found it invalid, and declined.

- It looked for a return's original by an alias that only a transfer has, so it took a return of a return for a transfer.
- It took any payment with that memo for a return, for the sake of the late returns that [7404](7404-a-late-return-pays-the-next-holder.md) has ended.
- We found a third way while mending those. A return could come before its original's commit, or while the rows were a backup's.

**The fix.** Only the wallet's word makes a payment a return. Its original is also sought among the returns of the UETR in its party data, and must still have the ID that the wallet gives. While a hub's return has no original, the reserve is answered `pending`.

**Cost.** Each incoming return reads the rows of its UETR's other returns.

**Why it was missed.** The simulator, `lab/life` and `lab/check` run no gateway, and the audit sees a sound refund. The fuzz test of party data allows any payment to be declined.
