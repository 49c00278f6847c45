# 2554. A replica that took a copy without its history before an upgrade is not found, so a key pays again

- State: fixed
- Class: A
- Takes: one failed read as a snapshot was lent, under an earlier release
- Found by: a review
- Tests: `TestAKeyDoesNotPayAgainOnABadCopyFromBeforeAnUpgrade`, `TestABadCopyFromBeforeAnUpgradeIsFoundThoughItHasLaterRecords`, `TestABadCopyFromBeforeAnUpgradeIsFoundThoughItsFirstRecordsHaveLeft`

**How it showed.** It was what remained of bug 2316. The book loaded from such a copy, and a repeat of an old key made a second payment. The tests spoil a copy by hand. It was not shown on separate processes.

**Cause.** The check needed the row `basis`, which checkpoints before format 4.2 lack. The first one after the upgrade recorded whatever the store had.

**The fix.** Only an empty replica could take such a copy, so what it lacks is always the history's beginning. Two checks look for that, and a store that fails either is corrupt, and is copied afresh.

- A book with no `basis` counts as it loads. Each cursor before its first record must belong to an escrow that was prepared by then. This needs no peer, so it also refuses a backup of such a copy.
- Once records have left for the archive, that count is not possible. So replicas compare their oldest digest of a key whenever one starts. One that has come as far in the same history, and lacks a peer's, stops.

We first meant to compare the histories' digests at one cursor. But replicas end their blocks at different records, so sound ones differ.

**Limit.** The second check needs one sound replica that has been upgraded. If every copy that is left descends from the bad one, the old keys exist nowhere.

**Cost.** About 100 bytes in each survey and its answer. Until the ledger switches to 4.2, a start reads the history until its first escrows have settled.

The limit is open as [2794](2794-only-a-bad-copy-is-left.md).
