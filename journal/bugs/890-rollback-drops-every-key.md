# 890. Going back a release with the wallet's folder from before the upgrade withdraws every Open Payments key

- State: fixed
- Class: A
- Takes: an operator's act
- Found by: a tester of the fixes
- Tests: `TestAFolderIsMarkedOrRefused`

**How it showed.** The operator copies the wallet's folder, upgrades from the last release, and then goes back to that release with the copy. No key has changed, but every account's `jwks.json` is empty, and its clients get 401.
A second upgrade does not bring the keys back. An empty disk later does. Without the upgrade the same copy keeps them, and so does going back with the folder as it is.

**Promise broken.** Confirmed data is not lost, even after an old disk (P14). The last release alone did better: the fix of [bug 821](821-keys-and-grants-lost-with-the-disk.md) brought this.

**Cause.** `upgradeKey` wrote each key as the next change of its ID. The last release takes any text there for a withdrawal, drops the key, and counts the change. This release then found the disk's count equal to the ledger's, and read no further.

**The fix.** An upgrade makes no change. It writes a copy of the key under a name of its own, which has the number of changes so far. A disk that is behind reads the copy if the ledger's last change is a bare mark. Any later change, by either release, so puts the copy out of use.
A key from before changes were numbered has none. Its copy is taken only by a disk that has never heard of the ID.

**What it costs.** One more read when the disk is behind a bare mark, and a few in the background at each start for each upgraded key.

**What it does not cover.** If a key is published again after the upgrade, the last release with the older folder drops it, as it does after any old disk. That folder does not get it back at a second upgrade: publish it again.

**The tests.** Both fail without the fix. On real processes the case above keeps its key. So did 211 random steps of publishing, withdrawing, changing release, and old or empty disks, in which no ended key came back.

**Since then.** The mechanism of this fix has been replaced, and its tests went with it. The list above has [what covers the bug now](../replaced-tests.md).
