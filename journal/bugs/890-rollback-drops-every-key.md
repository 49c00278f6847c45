# 890. Going back a release with the wallet's folder from before the upgrade withdraws every Open Payments key

- State: open
- Class: A
- Takes: an operator's act
- Found by: a tester of the fixes
- Tests: `TestAKeyOutlivesARollbackWithTheDiskFromBeforeTheUpgrade`

**How it shows.** The operator copies the wallet's folder, upgrades from the last release, and then goes back to that release with the copy. No key has changed, but every account's `jwks.json` is empty, and its clients get 401.
A second upgrade does not bring the keys back. An empty disk later does. Without the upgrade the same copy keeps them, and so does going back with the folder as it is.

**Promise broken.** Confirmed data is not lost, even after an old disk (P14). The last release alone did better: the fix of [bug 821](821-keys-and-grants-lost-with-the-disk.md) brought this.

**Cause.** `upgradeKey` writes each key as the next change of its ID. The last release takes any text there for a withdrawal, drops the key, and counts the change. This release then finds the disk's count equal to the ledger's, and reads no further.

**A way to fix it.** Not tried. The upgrade could write the key under a name of its own, beside the last change. To read the last change whenever the disk has no key would mend only the second upgrade, and would undo a withdrawal that the ledger had no space for.
