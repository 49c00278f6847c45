# 679. Mending a fork by the guide revokes the keys of healthy replicas

- State: fixed
- Class: D
- Takes: an operator's act
- Found by: a tester of the fixes
- Tests: `TestRevokingOneNodesKeysDuringADisputeLocksNoOtherOut`, `TestRevokingAnotherNodesKeysDuringADisputeLeavesNoLostKeyListed`

**How it showed.** A ledger's three replicas change their keys in the routine way, and one is replaced. The operator's key is then revoked from a backup of the offline folder, and again to mend the fork.
That command revoked all three replicas' keys, and the ledger stopped. To replace each by the guide, with an empty disk, then lost every payment. It showed on real processes, and was in no release.

**Cause.** The first fix of [bug 670](670-other-node-ends-dispute.md) locked out every other node in dispute. A ledger's entry does not say whose a revoked key was, so that is often every node that has changed its key.

**The fix.** A command revokes only the keys of the node that it names. If others are in dispute it warns, names them, and notes their rival keys in the offline folder, in `NAME.disputed`.
Each later command resumes that dispute, and signs only revocations until all those keys are revoked. The note of owners, `NAME.owners`, is gone. The guide now says that a replica with a new key keeps its `data/`.

**What it costs.** A lost key may stay listed, with a warning, until the operator names its node. A healthy node in dispute needs one `relay keys change --stolen`.
So may a node whose fork an earlier release mended, since that left the rival key unrevoked. No entry's format changes. An earlier release ignores the note, and another copy of the folder lacks it: see [bug 711](711-dispute-in-one-copy.md).

**The tests.** Both fail without the fix, and the first runs the real commands. The tester's two cases were rerun on real processes, and the ledger went on paying. In the case of bug 670 the thief was still refused.
