# 2794. An old key pays again if every copy that is left descends from one that lacked its history

- State: open
- Class: A
- Takes: one failed read as a snapshot was lent under an earlier release, and the replacement of every other disk before the upgrade
- Found by: a review
- Tests: `TestAnOldKeyDoesNotPayAgainThoughOnlyABadCopyIsLeft`

**How it shows.** It remains of [2554](2554-a-bad-copy-from-before-the-upgrade.md). The store lacks the digests of its oldest keys, and nothing notices. The test spoils a copy by hand. It was not shown on separate processes.

**Promise broken.** 7.

**Cause.** Once the first records have left for the archive, only a sound peer shows what is missing.

**A way to fix it,** not built. A replica could check its digests against the archive's oldest volumes, if it still has those, and make the missing ones again.
