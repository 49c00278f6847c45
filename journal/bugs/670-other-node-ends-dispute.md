# 670. Revoking another node's keys ends a dispute, and leaves a thief's key listed

- State: fixed
- Class: C
- Takes: an operator's act
- Found by: a tester of the fixes
- Tests: `TestRevokingAnotherNodesKeysDuringADisputeLeavesNoLostKeyListed`, `TestRevokingAnotherNodesKeysDoesNotEndADisputeWithTheLostKeyListed`

**How it showed.** An operator's key is revoked from the main copy of the offline folder. Its machine is carried off, and replaced from a backup. Before the fork is mended, a replica's key is revoked too.
The guide's mending then succeeds with no warning, and the thief issues money. It showed in 3 runs of 3 on real processes. The release before the fix of [bug 584](584-mending-trusts-clocks.md) got this history right.

**Cause.** A replacement of any node ended the dispute about all of them, as [bug 490](490-mended-fork-keeps-lost-key.md) had allowed so that no revocation would wait. Its entry follows both branches, so nothing could show the dispute again.

**The fix.** A replacement settles the dispute only about its own node. It is still signed at once. For each other node the dispute stands, by a note in the offline folder, and nothing but a revocation is signed meanwhile.
The first fix revoked those nodes' keys too, which was [bug 679](679-mending-locks-out-replicas.md).

**What it costs.** See that page. Another copy of the folder lacks the note, which is [bug 711](711-dispute-in-one-copy.md).

**The tests.** Both fail without the fix. The second runs the real commands, for 584's dispute and for 490's. The tester's case was rerun once on real processes, and the thief was refused.
With the first fix, the search of [bug 585](585-two-replacements-look-like-one.md) was repeated with the histories that it had left out: all those of three commands, and a sixteenth of those of four. No lost key stayed good.
In one history, with a clock that ran backwards, a later command found a dispute again, which one more replacement settled.
