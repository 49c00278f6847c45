# 585. Two copies that have each replaced a node show no fork, so a lost key stays listed

- State: fixed
- Class: C
- Takes: an operator's act
- Found by: a search of short histories with three copies of the offline keys
- Tests: `TestMendingLeavesNoLostKeyGoodWhateverTheClocksAndWhicheverCopySigns`

**How it showed.** A node's key is changed and then revoked, from the main copy of the offline folder. Its machine is carried off, and replaced from a backup. The operator then signs from the main copy, or from a third, and shows it every entry.
The new entry listed the lost key, and not the successor's. All the clocks were right. It was shown with the code that the commands call, and not on real processes.

**Cause.** A fork was seen if two entries had one serial, or the later lacked a revocation of the earlier. Here the backup revokes only a key that the main copy has revoked too, so its entry passed for an ancestor.

**The fix** (`Draft.Doubt`). The two revocations differ in their times. Whoever signs now looks in every entry that it is shown for a replacement whose time the draft lacks, and refuses as in [bug 584](584-mending-trusts-clocks.md).
A later theft can backdate a revocation honestly. That is told apart because it also revokes the key that the replacement brought.

**What it costs.** That refusal. As before, it does not hold up `--replace` or `--stolen`, which warn and sign, even if they are for another node. (That was [bug 670](670-other-node-ends-dispute.md).) No format changes.

**The tests.** Three of the test's stories fail without the fix when the clocks are right. The search that found them ran every history of three commands, and a sample of those of four, with the clock going either way.
With the fix it found no lost key that stayed good, and no dispute that outlived a repeat. It left out the histories in which a command warns of a dispute and signs.
