# 2828. `directory add` misses a second replacement in an entry that an earlier release signed

- State: fixed
- Class: C
- Takes: an operator's act under an earlier release
- Found by: a review
- Tests: `TestASecondReplacementAmongOthersShowsInEntriesWithoutNotes`, `TestAnAddThatIsGivenANodeSeesASecondReplacementWithoutNotes`

**How it showed.** It is [bug 678](678-second-replacement-among-others.md), where the entry with the lower serial has no note of its replacement. The later entry stands, with the lost key. A reload of one of the ledger's own nodes does see the fork.

**Why two such entries cannot be judged.** The earlier lists the keys A and B, and revokes K. The later lists A' and B', and revokes A, and K from another time. Neither says whose K was.
If it was the second node's, both branches have replaced that node, and the fork stands. If it was the first node's, the later entry has mended the fork by revoking A, and the second node has only had a routine change.
That history also revokes the other branch's successor, but so does the first if a node had one more key in its file. So a rule that refuses the first refuses a revocation in the second, as the search on page 678 found.

**The fix.** `relay directory add` took a node's `--config` and ignored it. It now learns whose K was from the signed entries that the node remembers, and refuses the entry (`TestAnAddThatIsGivenANodeSeesASecondReplacementWithoutNotes`).
Without `--config` it has only the two entries, so the argument above holds. Our mistake was to think that it must choose between taking the entry and failing. It now does both: it writes the later entry, so that no revocation waits, and then fails, saying that it cannot tell and what the firm must run.

**What it costs.** The second history fails too, once, though nothing is wrong with it.

**The test** required `Contradicts` to be true of the two, which the argument shows that no rule may be, since nodes refuse a reload by it. It now requires `MayContradict`, in either order, and the command's test requires the failure and the written file.
