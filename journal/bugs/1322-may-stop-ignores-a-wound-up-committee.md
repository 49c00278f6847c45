# 1322. `may-stop` lets the members of a wound-up committee be wiped one after another

- State: fixed
- Class: B
- Takes: replacing disks as the guide says, after a winding up
- Found by: an independent tester of winding up and the lone replica's clock
- Tests: `TestAMemberOfAWoundUpCommitteeMayStopOnlyIfAQuorumOfStoresIsLeft`

**How it shows.** One member has lost its store, and the next is told that it may stop. A frozen member never catches up, so once that one is wiped too, every payment that is left stays locked.

**Cause.** `MayStop` skipped frozen seats.

**The fix.** A frozen member asks the others whether they still have their stores, and needs a quorum of them. It cannot know whether any ledger still holds an escrow, so this answer never lapses. It is given last, and says when it may be disregarded.
