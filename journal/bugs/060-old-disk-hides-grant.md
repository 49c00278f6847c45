# 60. After a wallet goes back to a very recent disk, a grant that can spend is missing from its holder's list

- State: fixed
- Class: B
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAGrantThatCanSpendIsListedAfterAnOldDisk`

**How it showed.** The disk went back to when a grant had been asked for and not yet allowed. Its holder was shown no grant to end, and the client could still spend.

**Cause.** `Server.Grants` filtered by the state on the disk, and only then read the ledger.

**The fix.** After each start, every grant is caught up once in the background, whatever its state (`recallGrants`). Until that is done, the list catches up its own account's grants first. So does the consent page for its grant, or a holder could be told that it had denied one that was issued.

**What it costs.** Just after a start, a list costs a read of the ledger for each grant on that account, and at first for those that strangers had asked for too, which was bug 298.

**The tests.** Without the fix the holder was shown no grants, and one then spent. The test passes with it. `TestAnOldDiskForgetsNoSpendingAndNoRevocation` expected the wallet not to know that another grant had used a quote. It now expects `quote_used`, as on an intact disk, and `TestAQuoteThatAForgottenGrantPaidIsNotPaidAgain` keeps the old check for a grant that the disk lacks.
