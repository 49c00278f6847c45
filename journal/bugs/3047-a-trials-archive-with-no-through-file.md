# 3047. A replica serves a trial's archive as history if that has no `.through`

- State: fixed
- Class: B
- Takes: a replica that comes back with an earlier release's trial archive, from which `.through` is missing
- Found by: an independent trial
- Tests: `TestATrialsArchiveIsNotServedThoughItHasNoThroughFile`, `TestATrialsArchiveIsNotServedAfterAKillAsTheReplicaCatchesUp`

**How it showed.** As [2792](2792-later-trials-archive-believed.md) did: a statement had 12 of the trial's payments and none of the 10 real ones, on real processes.
The archive's guide has an operator remove that file so that all is fetched again, and `mv archive/*` leaves it behind. The ledger's guide no longer says to move such an archive aside.

**Cause.** `disown` set an inherited archive's nameless volumes aside only if `.through` had exactly one line, or named another history. We had taken an archive with no such file for one that its operator had brought.

**The fix.** A replica that began empty keeps nameless volumes only if `.through` names this history. A file `inherited` beside its store outlasts any restart until they are moved. Until then it reads none of the archive, and adds nothing to it.
Its warning now says that they may be the only copies, as after a restore.

**Cost.** Volumes from before format 4.2 that an operator gives an empty replica, without `.through`, are set aside too. They are fetched again, or the operator moves them back.
