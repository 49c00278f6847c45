# 2316. A new replica gets a ledger's balances without its history, so a confirmed payment vanishes and its key pays again

- State: fixed
- Class: A
- Takes: one failed read as a snapshot is lent
- Found by: an independent trial
- Tests: `TestASnapshotIsWholeOrNeverEndsWhicheverReadFails`, `TestASnapshotWithoutItsKeysIsRefused`, `TestABookDoesNotLoadFromACopyThatLacksItsHistoryOrItsKeys`

**How it showed.** This is finding F16. One read failed with EIO as a replica began to lend a snapshot. The new replica got the balances, with no history and no digests of keys. Once it led, a confirmed payment was missing and its key paid again. All three replicas were ready.

**Cause.** `Store.Snapshot` took a seek that failed for a key that was absent, and Pebble discards the error at the next seek. So the history seemed to end at 0. The reader checked that the balances added up, but nothing tied them to the history.

**The fix.** The lender looks for an error after each seek, and a snapshot never ends once any read has failed. The lender then stops, as after any failed read, and the reader asks another.
The reader has two checks of its own. It refuses a snapshot whose digests end before the lender's do. And from format 4.2 each checkpoint has a row, the `basis`, with the cursors of the last record and the last digest on which its balances rest.
The book compares that with the store whenever it loads: after a copy, at a start, and from a backup. A store that fails is corrupt, and is copied afresh.

We first meant to compare the history's end with the mark's cursor, which needs no new row. That is no check, since held escrows and new eras move the cursor without a record.

**Cost.** Format 4.2, to which a ledger switches once all its replicas read it. A replica that took such a copy under an earlier release is [bug 2554](2554-a-bad-copy-from-before-the-upgrade.md).
