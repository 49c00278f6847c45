# 2950. A replica serves a trial's archive as history if it took that over before the upgrade

- State: open
- Class: B
- Takes: under an earlier release, a replica emptied beside the archive of a trial that ran after the ledger was founded
- Found by: a review
- Tests: `TestATrialsArchiveIsNotServedThoughItWasTakenOverBeforeTheUpgrade`

**How it shows.** It remains of [2792](2792-later-trials-archive-believed.md). The history has the trial's records. The test puts the trial's volumes beside a store that has caught up. It was not shown on separate processes.

**Promise broken.** 8.

**Cause.** Those seals name no history, their dates fit, and nothing on the disk says that the store once began empty.

**What a fix needs.** To set aside every nameless volume at an upgrade would leave no replica with any. Replicas would have to compare their volumes' records, which needs a new message, and a rule for those that no peer has. There was no time to try that.
