# 85. A thousand two-faced firms delay a revocation by 2m25s on one honest link, where 20 s is promised

- State: fixed
- Class: C
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestTwoFacedFirmsHoldUpNoRevocation`, `TestTwoFacedFirmsHoldUpNoRevocationOnANewLink`

**Seen at ccfae1d** (unit test): "a revocation took 2m25s to cross one honest link"; 1 of 1 run, 0.3 s. With none or one such firm it passes.

**How it showed.** Some firms tell one node that they are clients, and later another that they are connectors. The two nodes can never agree again. Each 64 such firms add up to 10 s to any other firm's revocation. It takes many firms, so in practice the keeper's help.

**Promise broken.** promises.md 10: a revoked key is refused "within 20 s for each step of honest links".

**Cause.** `Gossip.Adopt` pushed news only to peers whose digest agreed. The others got one page of what they lacked in each 10 s, by turns. Entries that a peer refuses are lacking for ever, and filled those pages.

**The fix.** News is pushed to every peer. For a link that was down at the time, a comparison is answered with as many pages as the peer's allowance pays for, so the receiver no longer asks for the next. The receiver drops what it can never take without checking signatures, and counts refused newcomers apart from changes to known firms. **A part remained, as [bug 231](231-large-two-faced-firms.md):** a link that was down, among more than its allowance can carry.

**What it costs.** Two nodes that disagree send each other all the disputed entries every 10 s, within the same allowance as before. A node that is far behind a peer of an earlier release gets one page in 10 s from it. No format changes.

**The tests.** Without the fix a revocation took 2m25s. With it the test passes. The second test has the link down during the revocation, among 1,000 firms with two roles, or with two identities.
