# 3031. A backup into another replica's folder calls a sound store corrupt

- State: fixed
- Class: B
- Takes: two replicas' files that are alike in name, size and time of change
- Found by: an independent trial
- Tests: `TestABackupKeepsNoOtherFileForItsNameSizeAndTime`

**How it showed.** Once in a trial: "the store is corrupt", since a segment "belongs in another place, or to another history". The earlier backup was kept. That run's files are gone, so the test plants such a file.

**Cause.** A backup kept any file of the last one with the same name, size and time. Replicas close a segment at the same entry, and so at nearly the same time.

**The fix.** The first and last 4 KB must be the same too.

**Not chosen.** To keep files only from the same replica would miss one whose disk has been filled again.

**Cost.** Four small reads for each file that is kept.
