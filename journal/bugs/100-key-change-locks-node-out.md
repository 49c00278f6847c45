# 100. `relay keys change`, run as root, leaves a key file that the node's own user cannot read

- State: fixed
- Class: E
- Takes: plain use
- Found by: the opening review
- Tests: `TestChangingAKeyLeavesItsFileReadableByTheNode`, `TestAReplacedFileKeepsItsMode`

**Seen at ccfae1d** (real processes): "the key file belonged to the node's user, 1234. It now belongs to 0, with mode -rw-------"; 1 of 1 run, 0.1 s (it needs root, and skips otherwise).

**How it showed.** Under `deploy/relay@.service` the node runs as `relay`, and root keeps its folder. After a change of keys the file is root's alone. The test shows only that. It follows that the reload is refused, perhaps just after a theft, and that the node cannot start again until somebody changes the owner.

**Promise broken.** guides/keys.md: "Do this at any time, under load."

**Cause.** `config.AddKey` wrote a new file with mode 0600, as the caller, and renamed it over the old one. `config.WriteJSON` replaced `directory.json` in the same way.

**The fix.** Both give the new file the old one's owner, group and mode before the rename. If the owner cannot be set, the old file is left as it is and the command fails, unless everyone may read the file.

**What it costs.** Access control lists are not copied.

**The tests.** Run as root, the first test failed without the fix, and passes with it. It skips for any other user. The second checks the mode of both files, as any user.
