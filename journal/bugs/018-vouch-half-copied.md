# 18. `--vouch` takes a new disk that has copied only part of the log, and the ledger loses confirmed transfers

- State: open
- Class: A
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAVouchDoesNotPassAHalfCopiedDisk`

**Seen at ccfae1d** (real processes): "the ledger confirmed 500 in A:3, and answers 0", and "with every replica up again, A:3 has 0"; 4 of 4 runs failed; 35 s. The control passes.

**How it shows.** Replica c is down while a and b confirm transfers. Then a gets a new disk, c returns, and b crashes while they copy from it. Both log "cannot rejoin until … an operator vouches for this disk", and the operator does. They serve without the transfers, and b drops them when it returns. Only one disk was lost, but it takes the operator's misjudgment too.

**Promise broken.** ledger.md: vouch "if you know that its disk has all that it ever synced". That is true of the new disk, and only backups are warned of. The program refuses the same word while that disk is empty.

**Cause.** `Open` (replica.go) ignores a vouch only if `log.End().Index == 0`. The first part of a copy defeats that. Nothing on disk says that the restart rule was never completed. A store that was set aside as corrupt begins empty too.

**A way to fix it.** Leave a mark when a replica starts empty, remove it once the copy is synced, and refuse a vouch while it is there. Tried: this test passes. `tickSurvey` should not suggest a vouch then. Bug 16's fix needs a like mark.
