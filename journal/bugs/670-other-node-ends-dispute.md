# 670. Revoking another node's keys ends a dispute, and leaves a thief's key listed

- State: fixed
- Class: C
- Takes: an operator's act
- Found by: a tester of the fixes
- Tests: `TestRevokingAnotherNodesKeysDuringADisputeLeavesNoLostKeyListed`, `TestRevokingAnotherNodesKeysDoesNotEndADisputeWithTheLostKeyListed`

**How it showed.** An operator's key is revoked from the main copy of the offline folder. Its machine is carried off, and replaced from a backup. Before the fork is mended, a replica's key is revoked too.
The guide's mending then succeeds with no warning, and the thief issues money. It showed in 3 runs of 3 on real processes. The release before the fix of [bug 584](584-mending-trusts-clocks.md) got this history right.

**Cause.** A replacement of any node ended the dispute about all of them, as [bug 490](490-mended-fork-keeps-lost-key.md) had allowed so that no revocation would wait. Its entry follows both branches, so nothing could show the dispute again.

**The fix.** A replacement settles the dispute only about its own node. It is still signed at once. For each other node in dispute the entry revokes both branches' keys, and lists a key that nobody holds.
A ledger's entry does not say whose a revoked key was, so the offline folder now notes that, in `NAME.owners`. A node that has only changed its key in the routine way is then not disputed.

**What it costs.** A disputed node is locked out, with a warning, until it is replaced. That may be a running replica, and a ledger that loses most of its replicas so stops meanwhile.
If neither the note nor any entry that the command is shown tells whose key was revoked, every node that has two keys is locked out. An earlier release ignores the note, and keeps none.

**The tests.** Both fail without the fix. The second runs the real commands, for 584's dispute and for 490's. The tester's case was rerun once on real processes, and the thief was refused.
The search of [bug 585](585-two-replacements-look-like-one.md) was repeated with the histories that it had left out: all those of three commands, and a sixteenth of those of four. No lost key stayed good.
In one history, with a clock that ran backwards, a later command found a dispute again, which one more replacement settled.
