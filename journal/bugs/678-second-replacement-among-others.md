# 678. `directory add` misses a second replacement of a ledger's key if another of its nodes was replaced too

- State: fixed
- Class: C
- Takes: an operator's act
- Found by: a developer of the directory
- Tests: `TestASecondReplacementAmongOthersShowsBesideTheLatestEntryAlone`

**How it showed.** This is what remains of [bug 671](671-second-replacement-unseen.md). Two of a ledger's nodes are replaced from the main copy of the offline folder. One is then lost, and replaced from a backup.
`relay directory add` says nothing of the backup's entry, though the later one stands, with the lost key. It was shown with the code that the command calls.
A reload of one of the ledger's own nodes does see the fork, since those remember the earlier entries.

**Promise broken.** guides/keys.md: "`relay directory add` and `relay admin reload` fail when they see both."

**Cause.** A ledger's entry does not say whose a revoked key was. The later entry revokes a key that the backup's lists, so by those two alone it could be the one that has mended the fork.

**What was tried.** To refuse on the times of the revocations alone also refused entries that had mended a fork, in a search of short histories. That would hold up their revocations, which is worse.

**The fix.** A ledger's entry now notes each replacement among its features: the node, the time that its revocations bear, and when it was made. Features are signed already, and nodes ignore those that they do not know.
New fields would have changed the entry's encoding in every node's memory and in every volume's seal, and nodes that were not yet upgraded would have refused the revocation.

**What it does not cover.** Entries that earlier releases signed have no notes, and are judged as before: that is [bug 2828](2828-second-replacement-without-notes.md). An entry has room for 32 features, so the oldest notes drop out.
