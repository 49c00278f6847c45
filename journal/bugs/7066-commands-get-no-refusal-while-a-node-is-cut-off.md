# 7066. While a wallet's first node is cut off, commands never get a refusal

- State: fixed
- Class: E
- Takes: a wallet with a standby, whose first node is cut off
- Found by: an independent trial
- Tests: `TestANewClientGetsARefusalThoughTheFirstNodeIsCutOff`

**How it showed.** `relay withdraw` of too much, and `relay deposit` to no account, were `unavailable` at every repeat, though the partner served.

**Cause.** A try at the first node may have taken effect, so a refusal at the second proves nothing. Each command is a new client, which began at the first node again.

**The fix.** Before its first change, a client of two nodes asks both whether they serve, and begins at the one that does. At first we skipped that after any call had succeeded, but a node that is cut off still answers `/info`.
We turned down believing the second refusal, since that was [5230](5230-a-timeout-is-told-as-a-refusal.md).

**Cost.** One more round trip for each such client, or up to 2 s if a node hangs and neither serves. Here a command took 0.02 s in place of 0.28 s, since it no longer waits for the first node.
