# 276. After a ledger is restored from a backup, the wallet silently posts no webhook for new payments

- State: fixed
- Class: A
- Takes: an operator's act
- Found by: a tester of the fix of bug 62
- Tests: `TestWebhooksGoOnInANewEra`

**How it showed.** A restore, made as the guide says, lost 30 payments. Of 20 that were paid afterwards, none was posted, and nothing was logged.

**Promise broken.** guides/application.md: outcomes are sent for ever. A restore loses the transfers since the backup, not the news of later ones.

**Cause.** A restored ledger gives its cursors out again, and `postOutcomes` (`api/webhooks.go`) believed the saved one. Comparing it with the ledger's present would not be enough, since the ledger may have passed it again before the wallet starts.

**The fix.** The progress names the last settled escrow that was read, by its cursor and its time. A starting wallet reads that escrow again. If the ledger no longer has it, the wallet logs that and starts from the beginning.
Some of the new outcomes came under the IDs of lost ones, which was [bug 280](280-webhook-ids-after-a-restore.md).

**What it costs.** One read of the ledger at each start. After a restore every outcome that the backup has is posted again. `webhooks.json` has a new field, `settled`. A file without it is only kept from being ahead of the ledger, until the first save adds it.
The wallet must be restarted with the ledger, as the guide says. An application's own saved cursor of the stream is not checked, and the guide now says to drop it.

**The tests.** Both cases, with the ledger behind the saved cursor and beyond it, failed without the fix, and passed 5 runs of 5 with it. On real processes all 20 were then posted, in 1 run of 1.
