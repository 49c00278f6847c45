# 671. A second replacement of one key is taken by `directory add` and `admin reload` without a word

- State: fixed
- Class: C
- Takes: an operator's act
- Found by: a tester of the fixes
- Tests: `TestASecondReplacementOfOneKeyIsRefusedUntilItIsMended`

**How it showed.** A notary's key is revoked and later changed, from the main copy of the offline folder. Its machine is carried off, and replaced from a backup. To add that entry and to reload both succeed, though the later entry stands.
The successor never becomes ready, and nothing says why. The thief's notary votes. It showed in 2 runs of 2 on real processes.

**Cause.** The fix of bug 585 was only in the commands that sign. These two still took the backup's entry for an ancestor.

**The fix** (`directory.Contradicts`). They too look for a replacement whose time the later entry lacks. They let it pass if that entry lists or revokes the successor, or may do so, since to refuse the entry that mends a fork would hold up its revocations.

**What it costs.** That refusal, which names the command that mends the fork. No format changes.
A ledger's two entries alone may not say whose key was revoked. That leaves [bug 678](678-second-replacement-among-others.md).

**The tests.** The test runs the real commands, and fails without the fix. In the search of [bug 670](670-other-node-ends-dispute.md), no mended entry was refused, whichever earlier entries it was compared with.
The tester's case was rerun once: the add failed, and each reload warned.
