# 773. A bill is lost with the wallet's disk, even if it has been paid

- State: fixed
- Class: A
- Takes: an ordinary fault
- Found by: a tester of the promises
- Tests: `TestABillOutlivesTheWalletsDisk`, `TestAnEmptyDiskDoesNotOverpayABill`

**How it showed.** A bill was made and paid. The wallet came back with an older disk, or an empty one. The bill's URL answered 404, and payments to any such bill were refunded.

**Promise broken.** Bills last until they expire, and confirmed data is not lost (P14, P36).

**Cause.** `createIncoming` wrote only to the wallet's disk.

**The fix.** A bill's terms fill a slot on the ledger before it is confirmed (`openpayments/lost_bills.go`). When a request or an offer names a bill that the disk lacks, the wallet reads that slot.
It then counts the bill's payments from its account's history, from a cursor in the terms, and neither shows the bill nor accepts an offer until it has. The count keeps its place, so a request that times out loses no work.
The fixes of [771](771-completed-bill-opens-again.md) and [772](772-bill-overpaid-on-an-old-disk.md) apply to such a bill as to any of an earlier process.

**What it costs.** Making a bill takes a commit, and a slot for good, whose note has some 300 bytes and at most 2 KB. It gets 503 while the ledger has no space.
Anybody can make a bill, so a stranger can fill slots without paying. The room for unpaid bills bounds that at 200,000 a day for all strangers together, and as many again by completing them.
The ledger now sees each bill's client, amount and dates, but not its URL or metadata. A request or an offer that names an unknown bill costs a read of the ledger. The note is a new format. Speed was not measured.

**What it does not cover.** Metadata that does not fit in the slot, the bill's place in lists until it is named, and a bill that expired over a day ago are [bug 774](774-open-payments-state-lost-with-the-disk.md).
An earlier release's bills are not on the ledger, nor are those of an account that the wallet only watches. As first written, a bill's slot was not filled again after a restore of the ledger ([bug 893](893-bill-not-written-again.md)).

**The tests.** Both failed without the fix, and pass with it. On real processes the paid bill is found after an old disk and an empty one, and a second payment to it is refunded.
