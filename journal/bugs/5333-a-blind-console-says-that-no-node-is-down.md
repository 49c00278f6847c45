# 5333. A console that sees no nodes says that none is seen to be down

- State: fixed
- Class: B
- Takes: a console with only a wallet's token, and a payment that waits
- Found by: an independent trial (G33)
- Tests: `TestAConsoleThatSeesNoNodesDoesNotVouchForThem`

**How it showed.** Support's console said "No node is seen to be down, so it may be waiting for room at a connector", whatever was down.

**Cause.** The page drew that conclusion from an empty list of nodes.

**The fix.** It says that it cannot see the nodes.

**Cost.** None.

**Why it was missed.** The simulator, `lab/life`, `lab/check` and the audit never look at the console's pages, and its browser tests lacked this case.
