# 2787. A log that is cut short passes for whole if the file `synced` is gone too

- State: fixed
- Class: A
- Takes: a restore, and two disk faults
- Found by: an independent trial
- Tests: `TestALogThatHasLostItsWitnessDoesNotPassForWhole`

**How it showed.** A folder had half of its log, and no `synced`. It passed `relay ledger verify`, and a restore kept 8 of 22 changes and exited with 0.

**Cause.** A file that was missing or damaged was read as "nothing has been synced". A start has to allow that, since a power cut may tear the file.

**The fix.** To a backup, a check and a restore alike, such a log is cut short. A folder with no superblock is exempt, since ccfae1d wrote neither file.

**Cost.** A copy whose log is whole, and whose `synced` alone is lost, fails the check and needs `--accept-damage`. It then keeps everything.
