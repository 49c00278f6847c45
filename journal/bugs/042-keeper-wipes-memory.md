# 42. One odd number in the keeper's file makes a node forget every identity and revocation that it knew

- State: open
- Class: C
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestNoFileOfTheKeepersWipesWhatANodeKnows`

**Seen at ccfae1d** (unit test): "the node knew L01, and now takes the keeper's own identity for it"; "takes a key that it knew to be revoked"; "sends a *protocol.Directory that ends the link"; 1 of 1 run, 0.3 s. The controls pass.

**How it shows.** The keeper's file lists a ledger whose `locks` holds the kind 200. A node that has installed it forgets its whole directory at its next load. A second file can then pass for any ledger that is not pinned. Meanwhile honest peers hang up on the node's gossip.

**Promise broken.** promises.md 10: "The directory's keeper cannot pass for a firm that a node knows."

**Cause.** JSON takes a `[]KeyKind` as base64 too, which goes round `UnmarshalText`. `checkAbilities` (`directory/entry.go`) does not check the values. `wire` writes 200 but refuses to read it. `Node.recall` (`config/entries.go`) takes a file that does not decode for a lost one, even when its checksum is good.

**A way to fix it.** Have `check` refuse an entry that does not survive encoding and decoding. That covers `modes` and `seals` too. Tried in a rough trial: the test and both packages' pass. Also make a good checksum over an unreadable body an error in `recall`.
