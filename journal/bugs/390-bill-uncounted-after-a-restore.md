# 390. After its ledger is restored from a backup, a bill that is paid says for good that it has received nothing

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: a tester of the clients
- Tests: `TestABillIsCountedAfterTheLedgerIsRestored`, `TestAPaymentThatEndsTwiceIsCountedOnce`

**How it showed.** A restore lost three payments. A bill was then made and paid, and its `receivedAmount` stayed 0.

**Cause.** Open Payments counts the ledger's history from a cursor in its store, and a restored ledger gives its cursors out again. [Bug 276](276-no-webhooks-after-a-restore.md) was the same mistake in webhooks.

**The fix.** A restored ledger does not give its times out again, so the store keeps the time of the last escrow that it read. At each start `Wallet.Rejoin` finds the last settled escrow that is beyond neither that cursor nor that time, and counting goes on from there.
An escrow that was held at the time of the backup can execute a second time, so the store also notes each payment that it has counted.

We did not have the ledger skip cursors at a restore, which would have cured [bug 391](391-stream-skips-after-a-restore.md) too. A lone replica cannot tell that it was restored, and a skip is a new kind of log entry.

**What it costs.** One read of the ledger at each start, and one key in the store for each payment to a bill. The store's format number is the same. A store of an earlier release has no time, and is only kept from being ahead of the ledger until its first start adds one.
A bill goes on counting a payment that the restore lost, or one that it had accepted and that was lost under way, since its payer may have been charged on another ledger.

**The tests.** The first gave up waiting without the fix, and passes with it. It runs whole nodes in one process; this case was not rerun on separate processes. The second guards against the double count that the fix would otherwise bring.
