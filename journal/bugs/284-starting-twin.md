# 284. A machine that froze while its replica was starting deposes its successor when it thaws

- State: open
- Class: E
- Takes: an ordinary fault
- Found by: a tester of the fix of bug 235
- Tests: `TestAReplicaThatFrozeWhileStartingDoesNotDeposeItsSuccessor`

**How it shows.** A/0 freezes while it waits for a peer, and is started elsewhere. It thaws, and becomes ready. It is the successor that says "started again elsewhere", and stays out. If the operator stops the old machine, the ledger has no replica to spare until the successor is restarted. Nothing is lost, since the old process surveys all its peers and copies what it lacks. It showed in 2 of 2 runs on real processes.

**Cause.** `Group.countStanding` goes beyond any incarnation that it hears of, however long ago the process started.

**A way to fix it.** Not tried. A process that no peer has yet answered, as in the test, sees just what a new start from a backup sees, and that must go ahead. Only a clock or the operator could tell them apart. One that a peer *has* confirmed could stay out when that peer later reports a higher incarnation, but peers also learn incarnations from each other, so that could keep out a sole process. The ledger's guide says what to do meanwhile.
