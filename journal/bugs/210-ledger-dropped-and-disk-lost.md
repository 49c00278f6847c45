# 210. A connector that loses its disk, and starts with a file that lacks one of its ledgers, misses a claim

- State: fixed
- Class: A
- Takes: an ordinary fault
- Found by: a developer of the connector
- Tests: `TestAForwardedEscrowIsClaimedThoughItsLedgerAndTheDiskAreGone`, `TestAConnectorClaimsOnLedgersThatItHasForgotten`, `TestOnlyAFirstRunKeepsToItsOwnLedgers`, `TestALedgerThatNobodyChoseCannotKeepUsFromDraining`, `TestALedgerThatNobodyChoseHasFewClaimsInALink`

**How it showed.** A connector had forwarded a universal payment from A to B. It started again with an empty disk, and with no pair that named A. It never claimed. The same happened with no pair that named B, if it could no longer read the letter. A spare machine with an older file does this by mistake.

**Cause.** Only the pairs and the files on its disk said which ledgers a connector had used. An outgoing escrow does not name the incoming one's ledger.

**The fix.** After a start the connector watches the rest of the directory's ledgers too, for claims alone. It does so whatever its disk names, since that may be old as well.

- An execution there is claimed if its signature verifies.
- A held universal escrow there is sought on the other ledgers, and only then does that ledger get claims.
- Only 32 claims on its word are at a ledger at once, so it cannot [fill a link](268-pressing-claims-fill-a-link.md). That limit lost money in a burst, and [bug 302](302-burst-on-a-lacking-pair.md) narrowed it.
- Nothing is forwarded, saved or waited for on such a ledger's word, so it cannot [block draining](097-one-cent-blocks-draining.md).

`relay init` leaves a file, `first-run`, in each connector's data folder, and the first start removes it. That one start keeps to its own ledgers, or 300 connectors would begin by linking to the replicas of 40 ledgers. It too watches them all if a ledger shows it an escrow from before. So one case is left out: a copy of such a folder from before its first run, with a file that names only ledgers on which no escrow of the connector's is on record.

**What it costs.** Any other start keeps a link to every replica of every ledger. Any ledger can then lie to the connector about executions as its own could, within the [same bounds](../../docs/ledger.md#a-ledger-that-lies). The links slow a restart of many connectors at once. On an idle `meridian`, with 470 processes on three busy cores and one run of each, 30 were ready in 17.7 s against 4.2 s without those links. With 300, not all were ready after 150 s, against 53.8 s. No payments ran, so it is not known whether that can lose a claim. It could: [bug 363](363-restart-storm.md) has since removed those links. `drained` does not wait for what is owed on a ledger that neither the pairs nor the disk name.

**The tests.** The first is the case that first showed it, unchanged. It and the second failed without the fix, and pass with it. The others hold the fix to its limits. None runs real processes.
