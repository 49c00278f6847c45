# 5360. A standby serves a wallet that its connector has barred

- State: open
- Class: C
- Takes: a list that was set at only one of a connector's two nodes, and then a takeover
- Found by: an independent trial (G36, K27)
- Tests: `TestATakeoverDoesNotServeABarredWallet`

**How it shows.** `relay desk wallets --refuse` is run at the active node. It reminds its caller of the other node, but no status or check says afterwards that the two differ. After a takeover the barred wallet's payments are carried.

**Cause.** The list is one node's `wallets.json`, and the two nodes never compare theirs.

**The fix to try.** Keep the list on the firm's home ledger, as a wallet does with its own. Or have the nodes tell each other their lists, and apply both while they differ.
