# 210. A connector that loses its disk, and starts with a file that lacks one of its ledgers, misses a claim

- State: open
- Class: A
- Takes: an ordinary fault
- Found by: a developer of the connector
- Tests: `TestAForwardedEscrowIsClaimedThoughItsLedgerAndTheDiskAreGone`

**How it shows.** A connector has forwarded a universal payment from A to B. It starts again with an empty disk, and with no pair that names A. It never claims. The same happens with no pair that names B, if it can no longer read the letter. The guide tells an operator not to remove pairs after a lost disk, but a spare machine with an older file does so by mistake. The test's two cases fail, and its control passes.

**Cause.** Only the pairs and the files on its disk say which ledgers a connector has used. An outgoing escrow does not name the incoming one's ledger. The fix of [bug 24](024-skipped-escrow-never-claimed.md) does not help, since it reads only ledgers that the connector knows of.

**Ways to fix it.** Neither has been tried.

- After a lost disk, ask every ledger of the directory whether the connector has an account there. Any ledger could then make itself one of the connector's, and hold up its draining and its older escrows, as in [bug 97](097-one-cent-blocks-draining.md). So such a ledger would have to be used for claims alone, and only for a while.
- Keep the list of ledgers on each of them, as a wallet keeps its notes. That needs no survey, and is a new record for ledgers to hold.
