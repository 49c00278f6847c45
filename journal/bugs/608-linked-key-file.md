# 608. `relay keys change` replaces a link to a key file, so the file itself never gets the new key

- State: fixed
- Class: E
- Takes: an operator's act
- Found by: a tester of the clients
- Tests: `TestChangingAKeyFollowsALinkToItsFile`

**How it showed.** A node's `key` was a symbolic link into another folder. After a change of key it was a plain file, and the target had only the old key. If only the target is backed up or outlives the machine, the new key can be lost.

**Cause.** `replaceFile` renamed the new file over the path that it was given.

**The fix.** It follows links first. That also holds for the directory and the other JSON files that commands replace.

**What it costs.** If the target's folder cannot be written, the command now fails, and leaves the file as it was.

**The tests.** The test fails without the fix. On a running network the link stayed, and its target had both keys.
