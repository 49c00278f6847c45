# 752. A replacement that was given up takes over at the next change of another node's key

- State: fixed
- Class: C
- Takes: an operator's act
- Found by: a tester of the fix of bug 713
- Tests: `TestAReplacementThatWasGivenUpDoesNotTakeOverAtTheNextChange`

**How it showed.** A ledger's operator has had a routine change of key. It is also replaced from a backup of the offline folder, and the replicas are reloaded once with that file, which fails with "contradicts".
The firm gives the replacement up, and puts its main file back. A routine `relay keys change` for a replica then revoked the operator's key in use, and listed the one that was given up.
On real processes the folder that was given up issued money, and the operator was shut out. The same happened to a replica, and after `relay keys sign --config` or `--stolen`. No release has this bug.

**Promise broken.** guides/keys.md: a key may be changed at any time.

**Cause.** The fix of [bug 713](713-reload-forgets-the-other-entry.md) had a node remember the entry that the reload had refused. The commands could not tell it from one that had been in force, and followed its replacement.

**The fix.** That fix is undone, and bug 713 is open again.

**What is left.** If the mistaken file is still in place when the command runs, it follows that file's replacement, as 7ff0a5e does and as the guide says.

**The test** runs the real commands, and fails with the fix of bug 713 in place.
