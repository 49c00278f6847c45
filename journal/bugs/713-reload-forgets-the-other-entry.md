# 713. A fork that a reload has found is mended from the other copy with the lost key still listed

- State: fixed
- Class: C
- Takes: an operator's act
- Found by: a tester of the fixes
- Tests: `TestAForkThatAReloadHasFoundIsNotMendedWithTheLostKeyListed`

**How it showed.** The key of a ledger's operator is revoked with `relay keys change --stolen` from the main copy of the offline folder, and the replicas are reloaded. The operator's machine is then lost, and replaced from a backup.
`relay admin reload` fails with "contradicts", and says to run `relay keys sign --config`. The firm does so from the main copy, with that copy's file of the directory.
The command succeeds without a word, and so does the next reload. The entry lists the lost key, and not its successor. It showed on real processes, and the last release does the same.

To sign from the copy that made the replacement leaves no lost key listed.

**Promise broken.** guides/keys.md: the entry that mends a fork has "the revocations of both and their successors", and the command "refuses if both copies have replaced one node or revoked its keys".

**Cause.** Both entries have one serial, and revoke the same key. A node keeps a second entry only if that revokes a key which the first lets be used (`Register.withRival`), so the replica does not remember the backup's.
The reload sees it only in the directory's file. The main copy is shown nothing but its own branch.

**What was tried.** A node remembered any genuine entry of its own firm that its file had had, if that contradicted those that it held. It kept it among the firm's earlier entries, for `--config` to show.
That passed the test, and on real processes `relay keys sign` refused and named the operator. But the commands took such an entry for one that had been in force.
So a replacement that the firm had given up took over at the next routine change of another node's key, and shut the node in use out ([bug 752](752-given-up-entry-takes-over.md)).
That takes fewer mistakes than this bug, and 7ff0a5e does not do it, so the attempt was undone.

**The fix.** `relay admin reload` keeps the entry that it has found in a file of its own, `directory-refused.json`. The commands that sign let such an entry raise a dispute, if both branches replaced one key, but it never lists or revokes a key. So bug 752's test still passes.
