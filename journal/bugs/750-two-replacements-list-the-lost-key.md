# 750. A revocation after two copies have replaced one replica lists its lost key, where the last release listed the successor

- State: fixed
- Class: C
- Takes: an operator's act
- Found by: a tester of the fixes
- Tests: `TestARevocationAfterTwoReplacementsDoesNotListTheLostKey`, `TestARevocationDuringADisputeListsTheLastSuccessorAndRevokesNoKeyInUse`

**How it showed.** From the main copy of the offline folder, replica A/a is replaced and the operator's key is revoked with `relay keys change --stolen`. From a backup, A/a is replaced again and A/b's key is revoked.
The backup is then shown the main copy's entry, and revokes A/b's key or the operator's once more. The entry listed the key of A/a's first, lost successor, with a warning.
After the same commands, 7ff0a5e lists the second successor. It was shown with the real commands of both, and no node running.

**Cause.** 7ff0a5e let the later of two replacements win, and revoked the other's key. [Bug 584](584-mending-trusts-clocks.md) made that a dispute, since a clock may be wrong.
A revocation of another node's keys is still signed at once, and must list some key for the disputed node. It listed that of whichever entry it had read last.
There was a second fault. If `Draft.Mend` met a branch again after it had joined it, that branch's replacement seemed to be known already. It then revoked the true successor's key, though the node was disputed.

**The fix** (`Draft.ListLastSuccessors`). For a disputed node, the entry lists the key of the branch that replaced it last, by the clocks. Unlike 7ff0a5e it revokes neither key, and the dispute and its warning stand.
So `relay keys sign` still refuses, as the guide says. `Draft.Mend` no longer revokes the key of a node that is disputed.

**What it costs.** It is a guess, since two copies' entries show their order in nothing but their times. If the clocks put the replacements in the wrong order, or the later successor was never put to use,
the node's key in use is not listed until the operator deals with that node, which the warning names. No format changes.
The times are those of the revocations, which `--stolen` backdates, so two replacements can be put in the wrong order even with right clocks ([bug 755](755-backdating-misorders-replacements.md)).

**The tests.** Both fail without the fix. The first runs the real commands. On real processes, with replicas upgraded from 7ff0a5e, the successor could not start before the fix, and joined after it.

We also ran 30,000 random histories through the code that the commands call, before the fix, after it, and at 7ff0a5e.
Each has three to six commands for a ledger of three nodes, from two or three copies, and ends with a revocation. The operator then deals with each node that it names.
The table counts the histories in which the fix lists a node's good key where the other did not (better), or the reverse (worse).

| Compared with | Clocks | After the revocation: better | Worse | After dealing with each node: better | Worse |
|---|---|---|---|---|---|
| The code before the fix | Right, 25,714 histories | 1,449 | 19 | 16 | 0 |
| | Backwards, 4,286 | 75 | 192 | 1 | 9 |
| 7ff0a5e | Right | 812 | 23 | 1,113 | 5 |
| | Backwards | 43 | 101 | 342 | 4 |

So some histories do end worse. Each of the 19 has five or six commands, and a warning that names the node. In the 9, another copy went on from a disputed entry, which is [bug 711](711-dispute-in-one-copy.md).
So did one of the 5. In the other four, a routine change that 7ff0a5e signs was refused for a dispute, and the last command was not shown the other branch.
In 72 histories a node was listed with an older key that it still holds, where before the fix it had its newest.
