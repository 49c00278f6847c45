# 85. A thousand two-faced firms delay a revocation by 2m25s on one honest link, where 20 s is promised

- State: open
- Class: C
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestTwoFacedFirmsHoldUpNoRevocation`

**Seen at ccfae1d** (unit test): "a revocation took 2m25s to cross one honest link"; 1 of 1 run, 0.3 s. With none or one such firm it passes.

**How it shows.** Some firms tell one node that they are clients, and later another that they are connectors. The two nodes can never agree again. Each 64 such firms add up to 10 s to any other firm's revocation. It takes many firms, so in practice the keeper's help.

**Promise broken.** promises.md 10: a revoked key is refused "within 20 s for each step of honest links".

**Cause.** `Gossip.Adopt` (`gossip.go`) pushes news only to peers whose digest agreed. The others get one page of what they lack in each 10 s, by turns (`compared`). Entries that `follows` refuses are lacking for ever, and fill those pages.

**A way to fix it.** Push news to every peer. Tried in a rough trial: the test and the package's pass. That does not help a link that was down at the time. To mend the cause, have a node list the serial of a genuine entry that it has refused, so that peers stop offering it.
