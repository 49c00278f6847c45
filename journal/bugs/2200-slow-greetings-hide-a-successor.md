# 2200. Among 40 wallets, the successor of a node that hung served some only after 5.7 s

- State: fixed
- Class: E
- Takes: an active node that hangs, and more than about a dozen wallets
- Found by: an independent trial
- Tests: `TestEveryWalletReachesTheSuccessorOfAHungNodeInTime`

**How it showed.** On real processes, each of 39 wallets sent one order 1.5 s after an active node was paused. The last was paid 5.3 s after the pause of its connector, and 5.7 s after that of its receiver's wallet. One commit before the cause, those were 1.8 and 1.9 s. Promise 16 says 2 s. Every order was paid.

**Cause.** A paused node's kernel keeps its links up, so a wallet goes on asking it until the successor calls. Since 5f760553 that greeted four wallets in each half second. The outside check has five wallets, and the simulator's seeds four. A steady load hid it too: all 39 were then served within 0.5 s.

**The fix.** The successor greets every wallet at once again. That brings back some of the handshakes that follow [the loss of a site](../lost-site.md), at a cost that we have not measured. To spare them, a successor would have to know that its partner's links have ended.
