# 15. One flipped bit in the middle of a replica's log silently drops the confirmed transfers after it

- State: fixed
- Class: A
- Takes: a rare fault
- Found by: the opening review
- Tests: `TestABitFlippedInTheLogLosesNothingInSilence`, `TestAnyDamageToWhatWasSyncedIsFoundEvenAfterAPowerCut`, `TestATornWriteIsNotDamage`, `TestALoneReplicaFindsDamageToItsLogAfterAPowerCut`

**How it showed.** A bit flipped in a record of the log that had synced records after it. A lone replica served without them, and logged nothing. So did three replicas, if the other good copy was down and the operator vouched for the disk.

**Cause.** Any bad checksum was taken for a torn last write.

**The fix.** After each sync of the log, the replica writes how far it now goes into a third file, `synced`. A start that finds less than that writes nothing, and treats the disk as corrupt: a lone replica refuses to start, and any other sets its data aside and cannot be vouched for until it has caught up. That finds damage to any byte, also in a length, a checksum, the first record or the last, and a file that is cut short or missing.

We did not look for good records beyond the bad one. That misses the last record and a file that is cut short. And what lies beyond the log's end is left over from earlier generations, with notes that customers chose, so a customer could forge a "later record" and have every replica call itself corrupt.

**What it costs.** One more write of 20 bytes for each sync, and up to ten more syncs a second, for which no commit waits. Speed was not measured. The log's own format is the same, and a disk with no `synced` is read as before. A backup that is copied file by file from a busy replica may now be refused as corrupt.

Because commits do not wait for `synced`, it can be 100 ms behind after a power cut, or be torn by it. Damage that comes together with such a cut, to records that it does not cover, still looks like a torn write. That is a disk which did not keep what it synced through a power cut, and peers make it good as they do an old one.

**The tests.** The first showed the bug, on real processes. Without the fix: "twenty deposits of 5 were confirmed on top of 1000, and the balance is 1045", with one replica and with three. With it, neither serves. The second damages each byte and cuts at each length; the third tears the last write at each byte. `TestACorruptDiskIsCopiedAfresh` asserted that a damaged log is never set aside, which was this bug. It now asserts that damage to just one of the two files, the one in use, has that effect.
