# 713. A fork that a reload has found is mended from the other copy with the lost key still listed

- State: fixed
- Class: C
- Takes: an operator's act
- Found by: a tester of the fixes
- Tests: `TestAForkThatAReloadHasFoundIsNotMendedWithTheLostKeyListed`, `TestANodeRemembersAContradictingEntryOfItsFirmOnlyIfItIsSound`

**How it showed.** The key of a ledger's operator is revoked with `relay keys change --stolen` from the main copy of the offline folder, and the replicas are reloaded. The operator's machine is then lost, and replaced from a backup.
`relay admin reload` fails with "contradicts", and says to run `relay keys sign --config`. The firm does so from the main copy, with that copy's file of the directory.
The command succeeded without a word, and so did the next reload. The entry listed the lost key, and not its successor. It showed on real processes, and the last release does the same.

To sign from the copy that made the replacement leaves no lost key listed.

**Promise broken.** guides/keys.md: the entry that mends a fork has "the revocations of both and their successors", and the command "refuses if both copies have replaced one node or revoked its keys".

**Cause.** Both entries have one serial, and revoke the same key. A node keeps a second entry only if that revokes a key which the first lets be used (`Register.withRival`), so the replica did not remember the backup's.
The reload saw it only in the directory's file. The main copy was shown nothing but its own branch.

**The fix** (`Node.earlierEntries`). A node remembers an entry of its own firm that its file has had, if that contradicts those that it holds, and is genuine and well formed.
It keeps it among the firm's earlier entries, so `--config` shows it to whoever signs. It does not go by that entry, or pass it on.

**What it costs.** To put the other file back no longer makes the reload succeed: the fork must be mended. No format changes, and 7ff0a5e starts from the same data folder.
The entry is kept when the node takes the reload. One that was not running may have it only in its file, which `--config` also reads.

**The tests.** Both fail without the fix, and the first runs the real commands. The case was rerun on real processes, with replicas upgraded from 7ff0a5e and restarted before the mending.
Before the fix the thief issued money. After it `relay keys sign` refused and named the operator, one more replacement mended the fork, and the thief was shut out.
