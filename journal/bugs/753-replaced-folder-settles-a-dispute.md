# 753. During a dispute, `keys change --stolen` on a folder that was replaced long ago shuts the successor out

- State: fixed
- Class: D
- Takes: an operator's act
- Found by: a tester of the fix of bug 751
- Tests: `TestAFolderThatBothBranchesReplacedCannotSettleTheirDispute`

**How it showed.** Two copies of the offline folder have each replaced a replica, and it is disputed. The operator runs `relay keys change --stolen` on the replica's first folder, whose key both copies have revoked.
The command revoked the key of the successor in use, and listed the old folder in its place. It showed on real processes, where no confirmed write was lost. 7ff0a5e refuses the command.

**Promise broken.** guides/keys.md: the command "does a healthy node no harm".

**Cause.** The fix of [bug 751](751-displaced-node-cannot-settle.md) lets a folder that is not listed go on if its node's name is disputed. It did not ask whether that folder is a party to the dispute.

**The fix** (`signing.change`). Such a folder is refused if its latest key is revoked. A dispute is between keys that are still good, so a successor that is merely displaced goes on as before.

**What it costs.** A node whose key has been revoked by another copy's replacement needs `relay keygen --replace`, as at 7ff0a5e. No format changes.
The check does not catch a replaced folder whose latest key was never revoked, such as one that an earlier, refused command added to its file.

**The test** runs the real commands, and fails without the fix. The case was rerun on real processes: the old folder was refused, and the successor's settled the dispute.
