# 930. `relay admin reload` can say of a starting node that it runs at another address

- State: fixed
- Class: B
- Takes: plain use
- Found by: a tester of the promises
- Tests: `TestAReloadDoesNotTakeAStartingNodeForOneAtAnotherAddress`

**How it showed.** A reload that was sent as its node started failed, and told the operator to put back an `[admin] listen` that had never been changed. That happened to 3 of 250 such reloads. It changed nothing in the node.

**Cause.** The fix of [bug 262](262-stop-of-a-running-node.md) looks twice: the connection is refused, and then the data folder is locked. A node that listened and took the lock between the two looks seemed to listen elsewhere.

**The fix.** A node listens before it takes the lock, so the command now calls once more after it has seen the lock. `stop` already did. Then none of 250 said so. This costs nothing.

**The test.** Its node takes the lock just after it refuses the first call. It fails without the fix. A node that does listen elsewhere is still reported.
