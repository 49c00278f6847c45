# 5333. A console that sees no nodes says that none is seen to be down

- State: open
- Class: B
- Takes: a console with only a wallet's token, and a payment that waits
- Found by: an independent trial (G33)
- Tests: none

**How it showed.** Support's console said "No node is seen to be down, so it may be waiting for room at a connector", whatever was down.

**Cause.** The page drew that conclusion from an empty list of nodes.

**The fix that we would try.** It says that it cannot see the nodes.
