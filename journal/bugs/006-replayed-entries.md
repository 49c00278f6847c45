# 6. A member that replays a ledger's old directory entries cuts a connector off from it, and robs it

- State: fixed
- Class: A
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestAFirmsOldEntriesHoldUpNoneOfItsNewOnes`, `TestOldEntriesKeepNoConnectorFromItsLedger`, `TestAReplayerDoesNotDelayWhatAnotherBrings`, `TestTheLatestEntryGetsItsFirmsNextTurn`, `TestAStrangerCannotReplayAnEntryInAHandshake`

**Seen at ccfae1d** (real processes): "H gained 20000000 cents of honest C's money", 2 of 2 runs, 29 s. Unit test: "for 4m10s the node refused the firm's key, and took one that was revoked", 1 of 1, 0.1 s. Controls pass.

**How it showed.** A node is more than five of a firm's entries behind, as after a lost disk. A member reaches it first and offers the old ones, oldest first. The node then gains one entry every 10 s. Meanwhile it takes revoked keys and refuses the ledger's present ones, so a connector cannot claim.

**Promise broken.** promises.md 2, 8, and 10: "within 20 s for each step".

**Cause.** Every node reloads for each entry, so a firm may have only five taken at once, and then one every 10 s. `Gossip.Take` charged each genuine newer entry to that allowance, whoever brought it, and dropped the entry if the allowance was empty. The replayer won each new turn. Handshakes used the same allowance, and took an entry from any stranger.

**The fix.** No peer can now use up the room that another needs.

- A node takes the first entry of a firm that each peer brings in an hour, even if the firm's allowance is empty. An honest peer brings the latest. This also covers a ledger that has moved, and so cannot be reached for a handshake.
- Handshakes have their own allowance: 16 entries of a firm, and then one a second. The entry must list the key that made the handshake.
- Of the entries that still come too soon, the node keeps each firm's latest genuine one, and takes that at the firm's next turn. Checking it costs one signature, which is charged to the peer that brought it.

**What it costs.** A hostile firm can make a node that it connects to reload once a second, where it could once in 10 s, and once more in an hour for each of the node's peers. That load was not measured. No format changes.

**The tests.** Without the fix, the unit test's node took 4m10s to catch up, and with real processes H gained 20000000 cents. With it both pass. The further tests cover a replayer that holds the stolen keys, a forged entry among the waiting ones, and a stranger's handshake.
