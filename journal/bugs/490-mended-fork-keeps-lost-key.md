# 490. Mending a fork drops a machine's replacement, and leaves its thief's key good

- State: fixed
- Class: C
- Takes: an operator's act
- Found by: a tester of the operator's tools
- Tests: `TestMendingAForkKeepsTheSuccessorOfALostMachine`, `TestAForkIsNotMendedByGuessingWhichMachineWasLost`

**How it showed.** A ledger changed its operator's key after its last backup. The machine was then carried off, and replaced from that backup. The reload failed, as it should since [bug 401](401-entry-from-an-old-copy.md), and the operator mended the fork by the guide.
Every command succeeded, but the entry listed the lost key and not the successor's, and the thief issued money. It showed on real processes, also for a replica and a notary.

**Cause.** `--replace` means every key that the node has had, but a backup can name only those that it knows. The join took a successor only for a key that was revoked by name.

**The fix.** Whoever signs now looks for a replacement that the other branch has not heard of (`Draft.Mend`). If one node has a good key in each branch, the replacement wins, and the other branch's keys for that node are revoked. (If both had replaced it the later won, which was [bug 584](584-mending-trusts-clocks.md).)
A ledger's entry does not say whose a revoked key was. So if several nodes have two keys, nothing is signed until the operator repeats the replacement, from the published entry.

**What it costs.** That refusal. It names the nodes and the commands, and does not hold up `--replace` or `--stolen`, which only warn. (That was [bug 670](670-other-node-ends-dispute.md).) No format changes.
Until the fork is mended the lost key stays good, as the guide says, since no entry has revoked it.

**The tests.** They run the real commands, and fail without the fix. The three cases were rerun on real processes.
