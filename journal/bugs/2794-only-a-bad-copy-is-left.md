# 2794. An old key pays again if every copy that is left descends from one that lacked its history

- State: fixed
- Class: A
- Takes: one failed read as a snapshot was lent under an earlier release, and the replacement of every other disk before the upgrade
- Found by: a review
- Tests: `TestAnOldKeyDoesNotPayAgainThoughOnlyABadCopyIsLeft`, `TestLostKeysAreRecoveredOnceTheFirstVolumesAreBack`, `TestAnOldKeyDoesNotPayAgainBeforeTheLedgerSwitchesFormats`

**How it showed.** It remained of [2554](2554-a-bad-copy-from-before-the-upgrade.md). The store lacked the digests of its oldest keys, and nothing noticed. The test spoils a copy by hand. It was not shown on separate processes.

**Promise broken.** 7.

**Cause.** Once the first records have left for the archive, only a sound peer shows what is missing.

**The fix.** When a ledger that has archived something switches to format 4.2, its leader reads the archive as far as its first digest, and logs the digests that it lacks. They are then part of the book, so every copy and backup has them.
If the first volumes are away, the ledger says so, serves, and goes on asking until they are back.
At first the search began only at the switch, and a review saw that a key paid again until then. Now each leader searches as it takes office. Once it has missed one digest, it answers `unavailable` to every unknown key that carries no time, until all are logged.

We first meant each replica to mend its own store as it started. Replicas with different archives would then have decided one command differently. To call the store corrupt would have left no copy to go on from.

**Cost.** A new command and a new row in format 4.2, and one log entry for each page that has lost keys. Each leader begins the search afresh until one has logged its end. Recovered digests stay in memory. A ledger that was founded on 4.2 does none of this.

**What is left.** A key that is repeated before the archive has shown any loss is [bug 2945](2945-keys-that-no-disk-has.md).
