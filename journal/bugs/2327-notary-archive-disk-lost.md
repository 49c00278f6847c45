# 2327. A notary that lost only its archive disk never copies its closings again, and says that it is ready

- State: fixed
- Class: A
- Takes: four archive disks lost in turn, and a ledger that is away
- Found by: an independent trial
- Tests: `TestDisksThatAreLostInTurnLoseNoClosing`, `TestWhatAnOperatorHasMovedAwayIsNotCopiedAgain`, `TestAMemberDoesWithoutAClosingThatNobodyHasUntilSomebodyDoes`

**How it showed.** This is finding F27, on the unchanged programs of 4ac16274. Four notaries got empty archive disks in turn, each after `may-stop`. Each was ready, none copied anything, and a payment stayed half done.

**Cause.** A mark in the data folder, `whole-until`, said how far the member had once had every closing. Whatever was missing behind it was taken to have been moved on purpose. A folder that could not be listed was also taken for an empty one.

**The fix.** The mark is gone. The keeper lists the shelf at each start and every five minutes, reads 32 MB of it by turns, and copies whatever is missing or damaged. A question that it cannot answer brings the next survey forward.
A listing that fails makes the member unready, and a member that cannot read a closing no longer tells another that it has none.

| Option | Why not |
|---|---|
| Keep the mark in the archive | It would still outlive a lost folder or a damaged file. |
| Set a damaged file aside | It may be the last copy, and its other blocks still prove their verdicts. |

**Cost.** An operator who moves closings away must say so, with `moved_through`, or they are copied again. A notary no longer makes a configured archive's folder, and does not start without it. The cost of listing years of closings was not measured.
