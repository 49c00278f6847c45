# 770. A wallet's old disk brings back a withdrawn Open Payments key

- State: fixed
- Class: A
- Takes: an ordinary fault
- Found by: a tester of the promises
- Tests: `TestAnOldDiskBringsBackNoKeyThatWasWithdrawnOrReplaced`, `TestABillDoesNotSignOnTheWordOfAWithdrawnKey`

**How it showed.** A key was withdrawn, and a payment signed with it got 401. The wallet came back with an old disk. The key was in `jwks.json` again, and with a grant's token it spent the holder's money. A key that had been replaced came back likewise.

**Promise broken.** A node with an old disk catches up before it answers, and confirmed data is not lost (P13, P14, P36).

**Cause.** `SetKey` wrote only to the wallet's disk.

**The fix.** The changes under each key ID are numbered, and each fills a slot on the ledger before it is confirmed, as a grant's acts do (`openpayments/keys.go`). The disk counts them, so its key stands only if the next slot is empty.
The wallet reads that slot once after a start, before it shows a key, verifies a signature with it, or accepts an offer on its word. A withdrawal fills a slot even if the disk has no such key, since another disk may.
After a start the wallet also fills again, in the background, the slots that a restore has taken from the ledger.

**What it costs.** Changing a key takes a commit and a few reads, and a slot for good. So does publishing the same key again, since [bug 826](826-key-from-after-a-restore-lost.md). While the ledger has no space, no key can be published; a withdrawal takes effect, but answers `disk_full` and must be repeated.
After a start there is one read for each key in use, and one in the background for each ID that was ever used. The store has a new kind of entry. Speed was not measured.

**What it does not cover.** An earlier release's withdrawals left no trace, so withdraw such a key again after upgrading. The wallet cannot write to an account that it only watches, so there the disk's word stands.
What the ledger and the disk lose together is [bug 642](642-ledger-and-disk-back-together.md). A key published since the copy is [bug 821](821-keys-and-grants-lost-with-the-disk.md).

**The tests.** Both failed without the fix, the first in all four of its cases, and pass with it. On real processes the withdrawn key now gets 401 after the old disk.
