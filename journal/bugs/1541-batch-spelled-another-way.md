# 1541. One lying notary gives honest members different pages, and halts its committee at their next restart

- State: fixed
- Class: A
- Takes: one faulty member
- Found by: reading the code of batches
- Tests: `TestABatchThatIsSpelledAnotherWayGivesEveryMemberTheSamePage`

**How it showed.** The liar carried a genuine batch with genuine votes, but wrote out a hash of zeros where the others leave the field out. A member that had lately seen the batch filed its own copy, and any other filed the liar's.
So their pages' digests differed from then on. After a restart the cache was empty, the replay contradicted the disk, and two of three honest members halted. The committee decided nothing more, so its held escrows needed a winding up.

**Cause.** The cache of open batches compared their meanings, and put its own copy in place of the log's. But a page keeps a batch's encoding.

**The fix.** The cache matches only a batch with the same encoding. No release had the bug.
