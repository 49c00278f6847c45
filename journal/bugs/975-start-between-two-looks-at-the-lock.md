# 975. A `relay admin reload` that is held up can still say of a starting node that it runs at another address

- State: fixed
- Class: B
- Takes: a pause of the command at one instant, as its node starts
- Found by: a tester of the fix of bug 930
- Tests: `TestAReloadIsNotMisledByANodeThatStartsBetweenItsLooksAtTheLock`

**How it shows.** The command is held up just after its first look at the data folder's lock, and the node starts meanwhile. In 3 trials of 3 it told the operator to put back an `[admin] listen` that had never been changed.
With no pause none of 732 reloads of a starting node said so, and before the fix of [bug 930](930-starting-node-said-to-be-elsewhere.md) 10 of 789. It changes nothing in the node.

**Cause.** `reload` looked at the lock twice. If only the second look found it taken, the node was not called again.

**The fix.** It looks once, and uses that for both decisions. It costs nothing.
