# 6. A member that replays a ledger's old directory entries cuts a connector off from it, and robs it

- State: open
- Class: A
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestAFirmsOldEntriesHoldUpNoneOfItsNewOnes`, `TestOldEntriesKeepNoConnectorFromItsLedger`

**Seen at ccfae1d** (real processes): "H gained 20000000 cents of honest C's money", 2 of 2 runs, 29 s. Unit test: "for 4m10s the node refused the firm's key, and took one that was revoked", 1 of 1, 0.1 s. Controls pass.

**How it shows.** A node is more than five of a firm's entries behind, as after a lost disk. A member reaches it first and offers the old ones, oldest first. The node then gains one entry every 10 s. Meanwhile it takes revoked keys and refuses the ledger's present ones, so a connector cannot claim.

**Promise broken.** promises.md 2, 8, and 10: "within 20 s for each step".

**Cause.** `Gossip.Take` charges every genuine newer entry to its *signer's* allowance, whoever brought it, and drops the latest if that is empty. The replayer wins each new token. Handshakes use the same allowance. By reading, `Mesh.introduce` lets even a stranger present old entries.

**A way to fix it.** Keep each firm's highest verified entry, and take that at the next token. Also give handshakes an allowance of their own. Tried: the first alone passes only the unit test, since 10 s outlasts a gap; together both pass. Charge that verifying to the peer: the trial did not, and broke `TestAForgerWastesLittleAndHoldsUpNoRevocation`. Also needed, and not tried: accept a handshake's entry only if it lists the peer's key.
