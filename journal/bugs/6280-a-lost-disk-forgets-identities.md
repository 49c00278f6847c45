# 6280. The keeper can pass an impostor for a known firm, at a node that has lost its disk

- State: open
- Class: C
- Takes: a dishonest keeper, a lost disk, and no pinned identity
- Found by: a review (K28)
- Tests: `TestTheKeeperCannotPassForALedgerAtANodeThatHasLostItsDisk`

**How it shows.** A node knows a ledger, and loses its data folder. The keeper's next file gives that ledger's name to another identity, and the node starts with it.

**Cause.** A node remembers the first identity for each name only in its data folder. The pins in `node.toml` would outlast that, but `relay keygen` writes none.

**The fix to try.** Pin every firm of the directory when a node's settings are written, and keep later ones beside its key. Meanwhile, [pin the identities](../../docs/guides/keys.md#pin-an-identity) of the ledgers that hold your money.
