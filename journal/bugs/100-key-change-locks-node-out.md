# 100. `relay keys change`, run as root, leaves a key file that the node's own user cannot read

- State: open
- Class: E
- Takes: plain use
- Found by: the opening review
- Tests: `TestChangingAKeyLeavesItsFileReadableByTheNode`

**Seen at ccfae1d** (real processes): "the key file belonged to the node's user, 1234. It now belongs to 0, with mode -rw-------"; 1 of 1 run, 0.1 s (it needs root, and skips otherwise).

**How it shows.** Under `deploy/relay@.service` the node runs as `relay`, and root keeps its folder. After a change of keys the file is root's alone. The test shows only that. It follows that the reload is refused, perhaps just after a theft, and that the node cannot start again until somebody changes the owner.

**Promise broken.** guides/keys.md: "Do this at any time, under load."

**Cause.** `config.AddKey` (`config/secrets.go`) writes a new file with mode 0600, as the caller, and renames it over the old one.

**A way to fix it.** Give the new file the old one's owner, group and mode before the rename, and fail if that cannot be done. Not tried. `config.WriteJSON` replaces `directory.json` in the same way, which matters under a strict umask.
