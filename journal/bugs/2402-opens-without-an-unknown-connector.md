# 2402. A restored ledger opens without a connector that it has not heard of, and a key pays twice

- State: fixed
- Class: A
- Takes: operator's act (restore), an old `directory.json`, and the wallet's lost disk
- Found by: a review
- Tests: `TestARestoredLedgerAsksNotariesWhichConnectorsThereAre`

**How it showed.** This is item K2 of a review, and the remainder of [bug 1248](1248-restored-ledger-forgets-a-connector.md). In the test, a restored ledger opened on the word of a wallet whose directory could be as old as its own. We did not run it on processes.

**Cause.** Only the wallet was asked which connectors exist, and its disk may go back with the ledger's.

**The fix.** The leader must also have every firm that f+1 notaries know. They belong to other firms. Until then `relay ledger breaks` names them, and the operator can waive them.

**Cost.** A restored ledger stays shut while too few notaries can be reached.
