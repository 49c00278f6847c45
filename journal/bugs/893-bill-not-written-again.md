# 893. A bill that a restore has taken from the ledger is not written there again, and is lost with the wallet's disk

- State: fixed
- Class: A
- Takes: an operator's act, and later a lost disk
- Found by: a tester of the clients
- Tests: `TestARestoreRevivesNothing`, `TestABillStaysClosedThoughARestoreUndidItsPay`, `TestGrantsAndBillsCountWhatReconcilingPutsBack`

**How it showed.** A bill is made after the ledger's backup. The ledger is restored as the guide says, and the wallet goes on serving the bill, through a restart too. Then it loses its disk. The bill's URL answers 404, and a payment to it is refunded.
Without the restore it comes back and is paid. The last release did the same.

**Promise broken.** Bills last until they expire, and confirmed data is not lost (P14, P36). The guide says that the wallet writes again what its disk knows. The page of [bug 773](773-bills-lost-with-the-disk.md) names this gap, but no open bug did.

**Cause.** `mendBills` wrote again only completions, and not the terms.

**The fix.** After each start the wallet looks on the ledger for the terms of each bill that could still come back, and writes those that are missing (`mendAllTerms` in `openpayments/lost_bills.go`). No request waits for it.
A bill that is complete is marked so first, since the restore may have taken its payments. One that has had a payment gets the cursor 0, since the disk does not say where that is.

**What it costs.** At each start, a pass over the disk's bills, and a read of the ledger for each that expired less than a day ago or is yet to, four at a time. No format changes.
If such a paid bill later comes back from the ledger, all of its account's history is read before it is shown.

**What it does not cover.** A disk that is lost before the pass has reached a bill is [bug 642](642-ledger-and-disk-back-together.md), and nothing shows when the pass is over.
A bill that comes back counts the payments that the ledger has, and not those that the restore undid, so it can open again ([bug 918](918-bill-reopens-after-a-restore-and-a-lost-disk.md)).

**The tests.** Both fail without the fix. On real processes the bill got 404 and its payment was refunded. Now it is found and paid.
At 100 ms each way, 40 bills of the last release were all there 11 s after a restore, for an empty disk of either release.

**Since then.** The mechanism of this fix has been replaced, and its tests went with it. The list above has [what covers the bug now](../replaced-tests.md).
