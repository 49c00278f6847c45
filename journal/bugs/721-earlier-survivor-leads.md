# 721. A replaced majority elects a survivor of an earlier release, or waits for it, and gives lost cursors out again

- State: fixed
- Class: B
- Takes: an operator's act, during an upgrade and after a majority of disks are lost
- Found by: a tester of the fix of bug 530
- Tests: `TestOneBackupMayBeRestoredTwice`

**How it showed.** This is the part of [bug 664](664-no-skip-beside-an-earlier-release.md) in which the new replicas are a majority. There was no skip, so webhooks and resumed streams omitted new outcomes.

**Promises broken.** P30 and P34.

**Cause.** A leader of an earlier release knows of no setback. And a new leader put the skip off for a follower from before the last release, though it could do without that one.

**The fix.** A replica that knows of a setback ignores the pre-vote of an earlier release that does not, unless that one's log is longer (`passesOver`). New disks copy the survivor's whole log before they vote, so one of them is elected.
A leader logs the skip once a majority can read it.

**What it costs.** A replica from before the last release then stops at the skip, and says to upgrade it, so the ledger has one fewer until then. Until the skip is logged, an election among mixed releases can take seconds: see bugs [723](723-slow-elections-after-the-skip.md) and [724](724-slow-elections-before-the-skip.md). No format changes.

**The test.** Both of its cases fail without the fix. On real processes, with a survivor of the last release, a new replica led and logged the skip (one run).

**Since then** skips have been replaced by [eras](../eras.md), and a replica of an earlier release can no longer link. The tests above are those of the replacement.
