# 262. `relay admin stop` says "stopped" of a node that still runs, once its admin port has been edited

- State: fixed
- Class: B
- Takes: plain use
- Found by: a tester of the core
- Tests: `TestANodeIsNotCalledStoppedBecauseItsAdminPortWasEdited`

**How it showed.** `[admin] listen` was edited for the next start. `stop` then said "stopped", and `reload` "not running", and both succeeded. A guide goes on from `stop` to delete the node's data.

**Cause.** A refused connection was taken for proof that the node was gone.

**The fix.** A node holds a shared lock on its data folder while it serves its endpoint. If the connection is refused and the lock is held, both commands fail, and say to put the address back.

**What it costs.** Nothing. It cannot tell if `data` was edited too, if the command may not open that folder, or if the node is of an earlier release.

**The tests.** The test is the case that first showed it. It failed without the fix, and passed five runs of five with it.
