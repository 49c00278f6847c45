# 3047. A replica serves a trial's archive as history if that has no `.through`

- State: open
- Class: B
- Takes: a replica that comes back with an earlier release's trial archive, from which `.through` is missing
- Found by: an independent trial
- Tests: `TestATrialsArchiveIsNotServedThoughItHasNoThroughFile`

**How it shows.** As [2792](2792-later-trials-archive-believed.md) did: a statement had 12 of the trial's payments and none of the 10 real ones, on real processes.
The archive's guide has an operator remove that file so that all is fetched again, and `mv archive/*` leaves it behind. The ledger's guide no longer says to move such an archive aside.

**Cause.** `disown` sets an inherited archive's nameless volumes aside only if `.through` has exactly one line, or names another history.
