# 7703. A backup passes though the store has lost a volume's evidence

- State: open
- Class: E
- Family: tools
- Takes: a store that loses a volume's file of evidence
- Found by: an independent trial
- Tests: `TestABackupDoesNotCountWhileAStoredVolumeLacksItsEvidence`

**How it shows.** A replica with `only_copy` has no `retention`, so it keeps evidence for ever. One stored volume's `.extra` is deleted from SeaweedFS. The next backup passes, while `relay archive verify` says that the file is missing.
[The guide](../../docs/guides/archive.md#keep-it-in-a-store) says that a backup fails if the store has lost a part. Receipts were still served. Reconciling and an audit of verdicts need that evidence.

**Cause.** The fix of [7136](7136-a-backup-passes-without-a-volume.md) tells `Inspect` that any volume's evidence may have been shed. The scrub allows that only for a volume beyond the retention. It showed before that fix too.

**What to try.** Give the backup the replica's retention, and excuse only the volumes beyond it.
