# 2665. An upgrade posts owed webhooks under new IDs, if the wallet once had both a restore and a theft

- State: fixed
- Class: A
- Takes: an upgrade, after a restore and a revoked key
- Found by: an independent trial
- Tests: `TestATheftIsNotTakenForARestore`

**How it showed.** Five payments that were owed at the upgrade came under ten IDs. No release had this bug.

**Cause.** The upgrade asks whether webhooks have made progress since the last restore, and went by whether their row is in doubt. The fix of bug 1268 puts it in doubt after a theft too. So the new IDs were dated from the old restore.

**The fix.** A row that is read says whether only the theft has put it in doubt. No format changes. The test is of that question alone; the whole upgrade was run by hand, with the program of 4ac16274.
