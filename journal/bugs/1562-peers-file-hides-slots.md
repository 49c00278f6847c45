# 1562. Another replica's file, in place of one's own, makes filled slots seem empty

- State: fixed
- Class: A
- Takes: an operator who mends a history with a peer's `.index`, or its `.seg` and `.extra`, where both replicas' segments end at the same records; or a segment that is out of place during a merge
- Found by: a tester of the ledger's disk
- Tests: `TestAnotherReplicasFilesHideNoKey`, `TestAnIndexThatIsWrittenOverWhileOpenHidesNoKey`, `TestASegmentThatIsOutOfPlaceDuringAMergeHidesNoKey`, `TestAnIndexOfFewerSegmentsHidesNoKey`

**How it showed.** A look-up found nothing, with no error, so that replica would have paid a repeated order again. We showed this on the segments alone, and not through a wallet.

**Cause.** A file was checked only by its place and its range of cursors. Replicas cut their blocks differently, so one's merged index leads to the wrong block of another's segment. A merge checked nothing of its inputs' places.

**The fix.** Digests tie each file to the checkpoint when it is first opened: a run by the run after it, and a segment by a table in its merged index. That reads at most the footers that a miss reads anyway.
A merge checks its inputs' chain, and a page's checksum includes its file's digest. The price is that a damaged footer also stops the reading of earlier runs, and the replica stops at any damage in any case.
