# 491. An edit that is signed from a backup two entries old is ignored, and every command succeeds

- State: fixed
- Class: E
- Takes: an operator's act
- Found by: a tester of the operator's tools
- Tests: `TestAReloadFailsIfAnEditWasSignedFromAnOlderBackup`

**How it showed.** A ledger made two changes of key, went back to a backup, and published a longer bound. Every reload reported success, and every node kept the old bound. It showed on real processes.

**Cause.** The edit had a lower serial than the nodes' entry, and revoked nothing. So it looked like any entry that the firm had left behind.

**The fix.** A node keeps its own firm's last 64 entries in `data/directory`. A reload fails if one of them has the serial of the file's entry and another signature, and `relay keys sign --config` then says that changes must be made again.
A node may have missed the entry with that serial. So a reload also fails if the file's entry is older than the node's, and has settings that the node has never held.

**What it costs.** The file grows by those entries, and is read before it is written. Its format is the same, since whoever reads it takes only the latest.
A reload can fail on a file that is merely old, if the firm has edited its entry since and the node no longer remembers the file's. The node is still reloaded, and adding the latest entry to the file ends that.

**The test.** It runs the real commands, and fails without the fix. The case was rerun on real processes.
