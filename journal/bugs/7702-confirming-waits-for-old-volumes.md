# 7702. After a restore, no grant, key or bill can be confirmed while volumes from a pause in Open Payments are away

- State: open
- Class: E
- Family: restores
- Takes: Open Payments turned off for a while, the volumes of that time moved away, and later a restore
- Found by: an independent trial
- Tests: `TestConfirmingDoesNotWaitForVolumesThatAreOlderThanTheBackup`

**How it shows.** As in [7138](7138-new-bills-wait-for-old-volumes.md), the count waits at volumes that are away, and bills work meanwhile. The ledger is then restored from a backup that is newer than all of those. Reconciling finishes, and plain orders are paid.
But `relay confirm --all` hangs for a minute, and fails with `context deadline exceeded`, which names no cause. The published key and the bill stay suspended. Once the volumes are back it passes at once, as it does if they never left.
[The guide](../../docs/guides/archive.md#move-volumes-away) says that volumes hold up only a restore from a backup of their own time.

**Cause.** `CountReinstated` reads in order from the count's place, which is before the gap. The fix of 7138 reads round the gap only for the running count. It showed before that fix too.
By the code, `survey` waits for the same count, so the restore's arrears do not end either.

**What to try.** Whatever a restore puts back comes after that restore, so these two could read from there. At least the answer should say which volumes are awaited.
