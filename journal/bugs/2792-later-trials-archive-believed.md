# 2792. A replica serves an earlier release's trial archive as history, if the trial ran after the ledger was founded

- State: fixed
- Class: B
- Takes: a replica that comes back on a trial's disk, and an operator who leaves its archive in place
- Found by: an independent trial
- Tests: `TestATrialsArchiveIsNotTakenForThatOfALedgerThatIsAsOld`

**How it showed.** It remained of [2553](2553-earlier-seals-name-no-history.md). A statement had 12 of the trial's payments, and none of the 10 real ones, in 2 runs of 2 on real processes. The guide said to move that archive aside.

**Promise broken.** 8.

**Cause.** Those seals name no history, and have the same firm's key. Here their dates fit too.

**The fix.** A replica that starts empty no longer takes over such volumes, unless the archive's `.through` names this history. It moves them to a folder `unproven-N` in the archive, and fetches that part from its peers. So does any replica whose `.through` names another history.
We first meant to compare each volume's records with a peer's, which needs a new message and still needs this rule for those that no peer has.

**What was left.** An archive with no `.through`, and a kill before the move, were [3047](3047-a-trials-archive-with-no-through-file.md). One that was taken over before the upgrade is [2950](2950-trials-archive-taken-over-before-the-upgrade.md).

**Cost.** A replica that loses its data folder before it has first served after the upgrade, but keeps its archive, fetches all of that again, and has both until its operator deletes one.
