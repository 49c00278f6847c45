# 751. The command that is to settle a dispute is refused for a node that is listed with the other branch's key

- State: fixed
- Class: D
- Takes: an operator's act
- Found by: a developer of the directory
- Tests: `TestADisputedNodeThatIsNotListedWithItsKeyCanBeGivenANewOne`

**How it showed.** Two copies of the offline folder have each replaced a replica. Another node's keys are revoked, and that entry lists the key of the successor that is not in use.
The warning says to run `relay keys change --stolen` for the replica. That failed, since the directory lists a key that the replica does not hold. It showed on real processes.
Only `relay keygen --replace` could bring the replica back. [Bug 750](750-two-replacements-list-the-lost-key.md) made this rarer, but a wrong clock or an unused successor still leads to it.

**Promise broken.** guides/keys.md: "Those two commands are never refused for this".

**Cause.** The command checked the node's files as a start does.

**The fix.** With `--stolen` it goes on for such a node, if the node is disputed. It revokes both branches' keys for it, as for any disputed node.
A folder whose node has been replaced beyond dispute is still refused, so that it cannot shut the successor out. So is one whose latest key is revoked ([bug 753](753-replaced-folder-settles-a-dispute.md)).

**What it costs.** The node's other settings are then not checked until it starts. No format changes.

**The test** runs the real commands, and fails without the fix.
