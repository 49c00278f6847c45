# 42. One odd number in the keeper's file makes a node forget every identity and revocation that it knew

- State: fixed
- Class: C
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestNoFileOfTheKeepersWipesWhatANodeKnows`, `TestAWholeMemoryThatCannotBeReadIsNotForgotten`

**Seen at ccfae1d** (unit test): "the node knew L01, and now takes the keeper's own identity for it"; "takes a key that it knew to be revoked"; "sends a *protocol.Directory that ends the link"; 1 of 1 run, 0.3 s. The controls pass.

**How it showed.** The keeper's file lists a ledger whose `locks` holds the kind 200. A node that has installed it forgets its whole directory at its next load. A second file can then pass for any ledger that is not pinned. Meanwhile honest peers hang up on the node's gossip.

**Promise broken.** promises.md 10: "The directory's keeper cannot pass for a firm that a node knows."

**Cause.** JSON takes a list of small numbers as base64 too, which goes round the check of their names. The entry was accepted and written, but `wire` refuses to read the value 200. `Node.recall` took a file that did not decode for a lost one, even when its checksum was good.

**The fix.** An entry is well formed only if it can be read back from both the disk's encoding and the link's. A memory whose checksum is good and that cannot be decoded now stops the start, with an error. One with a bad checksum still counts as lost.

**What it costs.** Each new entry is encoded and decoded twice more; not measured. A node whose memory is already poisoned does not start until its operator removes the file. No format changes.

**The tests.** Without the fix the node took the keeper's identity for a ledger, and a revoked key. With it the test passes: the file is refused, and the memory is kept.
