# 771. A wallet's old disk opens a bill that was completed by hand, and it takes a payment

- State: fixed
- Class: A
- Takes: an ordinary fault
- Found by: a tester of the promises
- Tests: `TestABillThatWasCompletedByHandStaysSoOnAnOldDisk`

**How it showed.** An application completed a bill (an Open Payments incoming payment), and was told `completed: true`. The wallet came back with an old disk. The bill was open again, and was paid.

**Promise broken.** A node with an old disk catches up before it answers, and confirmed data is not lost (P13, P14, P36).

**Cause.** `completeIncoming` wrote only to the wallet's disk.

**The fix.** Completing a bill fills a slot on the ledger before it is confirmed (`openpayments/complete.go`). Each bill says which process made it. If that was an earlier one, and the disk has the bill as open, the wallet reads its slot once before it shows it, lists it or gives an offer room in it.
After a start the wallet also fills again, in the background, the slots of unexpired bills that a restore has taken from the ledger.

**What it costs.** Completing takes a read, a commit and a slot for good. While the ledger has no space the bill is closed, but the answer is 503 and the call must be repeated.
Anybody can make a bill and complete it, so a stranger can now fill slots without paying. The room for unpaid bills bounds that at 200,000 a day for all strangers together.
The first use of an open bill after a start waits for one read, even if it is an acceptance that would otherwise go round a starved core. A bill has a new field, and the store a new index. Speed was not measured.

**What it does not cover.** An earlier release's completions left no trace, so complete such a bill again after upgrading. The wallet cannot write to an account that it only watches, so there the disk's word stands.
What the ledger and the disk lose together is [bug 642](642-ledger-and-disk-back-together.md).

**The tests.** The test failed without the fix, where the bill was paid, and passes with it. On real processes the payment is now refunded.
