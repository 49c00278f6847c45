# 5050. A wallet that has just started pays through a refused connector, and the payment may be impossible to return

- State: fixed
- Class: C
- Takes: a restart of a wallet with many rows, while a payment is between two attempts
- Found by: an independent trial (G5)
- Tests: `TestARetryDuringAStartWaitsForTheListsAndBearsItsHoldersMark`

**How it showed.** A provider with 80,000 identified customers refused one connector. Its wallet restarted while a first attempt was being handed back, and made the second through that connector.
From a reopened account, such a payment bore the first holder's mark, so its return was refused as `unknown_account`.

**Cause.** A wallet waits only 250 ms for its rows before it follows its escrows, so that payments end even if the rows are locked. It then retried at once, and rows that have not been read look empty.

**The fix.** No attempt is planned or locked while the rows are not in use, and its nonce, which has the mark, is drawn only once they are. Payments still end without them, and the origin still claims.

**Elsewhere.** We read the other uses of the rows in the wallet's core. Orders, quotes and name checks wait for the wallet to serve, and offers wait for the rows. One of those used a row that was withheld: [bug 7150](7150-a-payment-matches-a-thiefs-name.md).
Whether a slot is an earlier holder's is still judged as it is shown, with whatever rows there are. We know of no way for such a slot to be open to another attempt.

**Cost.** A retry waits for the rows, and ends as `unavailable` if they have not come by its last chance. Orders that are being planned also pause while the rows are read again.
