# 29. A notary that loses its disk never regains a seat whose committee has lost a member, so money stays locked

- State: fixed
- Class: A
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestALostDiskIsMadeGoodAfterAnotherMemberHasLeftTheDirectory`, `TestAWipedNotaryRegainsItsSeatBesideAnExpelledMember`

**Seen at ccfae1d** (real processes): real processes: "30 s after its deadline, the accepted payment has not ended", "Held:202"; 2 of 2 runs, 75 s. Model: "a minute after its deadline the payment has no verdict", "its seats are []"; 3 of 3, 0.4 s. Controls, where the leaver stays listed, pass.

**How it showed.** One notary of four is removed from the directory, as the guide's "Leave" says. Another comes back with an empty disk. Three honest members are up, but no payment under that committee ends, and the wiped one says that it is ready. With seven members verdicts go on, but the seat is lost.

**Promise broken.** promises.md 8: a node catches up "whether its disk is old, empty or corrupt". guides/notary.md: after an expulsion the others "still answer for its verdicts".

**Cause.** A wiped notary learns its seats from the others' `Founding`. `Notary.founding` (`founding.go`) first calls `names`, which returns nil unless every member is a notary in today's directory. That suits a new committee, but here drops a record that this notary itself signed. `seat.learnNames` already allows for a member that has left.

**The fix.** A founding record with every member's signature takes a path of its own (`Notary.regain`). It needs only that this notary holds its key
on that committee, and that the signatures are good. Its own among them keeps made-up committees out. A member that has left stays nameless, as it does on any seat.

**What it costs.** Nothing.

**The tests.** Both failed as above, and pass. The second is the case on real processes.
