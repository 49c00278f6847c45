# 7317. A stray object beside a store's backups blocks their restore

- State: fixed
- Class: E
- Takes: any other object under the backups' prefix
- Found by: an independent trial
- Tests: `TestAStrayObjectBlocksNoRestore`

**How it showed.** With one more object under the prefix, `verify` and `restore` asked for "a prefix of its own".

**Cause.** They shared the check that keeps a backup from deleting what is not its own. A stray name among the manifests could also pass for the latest.

**The fix.** Only a backup makes that check, and only a number counts as a manifest.

**Cost.** None.
