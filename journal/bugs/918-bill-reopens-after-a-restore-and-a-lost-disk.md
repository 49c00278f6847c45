# 918. A bill that was completed partly by a payment that a restore undid opens again after a lost disk

- State: fixed
- Class: B
- Takes: an operator's act, and later a lost disk
- Found by: a tester of the fixes
- Tests: `TestABillStaysClosedThoughARestoreUndidItsPay`, `TestARestoreRevivesNothing`

**How it showed.** A bill of 100 has had 60, and a restore of the ledger undoes that payment. The wallet goes on showing 60, and a payment of 40 completes the bill. Then the wallet loses its disk. The bill comes back open, with 40 received and 60 due.
It is the same whether or not the backup has the bill. The last release did the same if the backup had it, and otherwise lost the bill ([bug 893](893-bill-not-written-again.md)).
A bill that was paid in full before the restore also opens again, if the backup has the bill but not its payment: it came back with 0 received and 100 due.

**Promise broken.** What was confirmed is not lost (P14): a bill that was shown as complete asks for money again. The account really lacks that amount, but a sender on another ledger may have paid it.

**Cause.** A bill that comes back is counted from the ledger's history, which lacks the undone payment. Its completion is on the ledger only if it was by hand, or if `mendTerms` found it complete while writing its terms again.

**What was tried.** Eleven lines in `recallRecords`: before it shows a complete bill that an earlier process made, the wallet calls `markCompleted`, and the request fails if that does.
This bug's test then passed, and so did the package's other tests (one run, without the slow ones or the race detector). Two more cases were run in one process, each at least three times with the change and three without. The change was not kept:

- **It mends only a part.** A bill of 100 is paid in full and shown as complete. The ledger is restored from a backup that has the bill but not the payment, and the disk is lost before anybody reads the bill again. It comes back open, with the change as without it.
- **It makes reads wait for the ledger.** A bill is paid, the wallet restarts, the bill is read, and the ledger stops. The next read got 504 after about 4 s. Without the change it gets 200.

By reading, it has two more costs, which every restart brings, with or without a restore. Each paid bill from before the restart takes a commit and a slot when it is first shown, one after another in a list.
And while the ledger has no space, such a bill cannot be read, nor can a page of a list that has it.

**Why it is open.** The attempt costs wallets that never see a restore, and leaves a bill that is not read again unprotected.
Remembering which bills are marked should mend the repeated read, but not the rest. A whole fix would also mark, in the background, the complete bills whose payments a restore undid, and would have to tell those from the others. Neither has been built.

**The fix.** A bill's count is in its row, which goes back with the payments. Every bill that is open after a restore is in doubt: it says so, and takes no payment until its holder confirms it. See [Open Payments on rows](../open-payments-on-rows.md).
