# 2347. `ledger verify` says "all sound" of a backup that cannot be restored

- State: fixed
- Class: B
- Takes: one bad bit
- Found by: an independent trial
- Tests: `TestVerifyNamesAnyFileOfABackupThatIsChangedOrMissing`, `TestVerifyOpensACopyThatHasNoChecksums`

**How it showed.** This is finding F47, on the unchanged programs of 4ac16274. With one bad bit in a table, the manifest or an open segment, `ledger verify` said "all sound", and the restore then failed.

**Cause.** "Sound" was defined three times. `verify` read only the closed history, a restore only opened the copy, and a backup did both.

**The fix.** A copy is sound if it opens and passes `checkWhole`, to all three. A backup then records the checksum of every file, and of that record, so `verify` can show that each byte is as it was, and name any that is not.
A data folder or an older backup has no such record. `verify` opens that in a temporary folder, which links to the files that never change. Having no settings, it reads that log but cannot replay it.
A backup also says how much of what it kept it has not read again.

**Cost.** `verify` reads the closed history twice. A backup reads its new log once more. The head's format is unchanged.
