# 280. After a ledger is restored from a backup, new outcomes come under the webhook IDs of lost ones

- State: fixed
- Class: A
- Takes: an operator's act
- Found by: a tester of the fix of bug 62
- Tests: `TestWebhooksGoOnInANewEra`, `TestAnUpgradeRepeatsNoWebhookAndLosesNone`

**How it showed.** A restore loses three payments, and three more are made. Their webhooks have the same three IDs, so an endpoint that drops repeats misses them. It is what remains of bug 276.

**Promise broken.** guides/application.md: only a repeat has the same `webhook-id`.

**Cause.** `hooks.message` (`api/webhooks.go`) makes the ID of the ledger's name, the cursor and the side, and a restored ledger gives its cursors out again.

**The fix.** An ID now ends with the outcome's time, which a restored ledger does not give out again. But an outcome that an earlier release may have posted must keep its ID, or it would be counted twice, as in bug 278.
So before it posts its first outcome a wallet inscribes a *seam* on its ledger, once for good: the time of the last outcome that was there when it started. Those up to the seam keep the old form (`api/webhook_ids.go`).
If a restore takes the seam away, the wallet inscribes one again, no later than the last outcome in its saved progress.

**What it costs.** The form of the ID changes, for offers too. A wallet with a webhook reads the ledger three times more at each start, and fills one slot in all, of the first customer in the ledger's history.
After going back to an earlier release, an outcome that is posted again has the old form.
Two cases keep the old form, and so could still meet a lost ID. One is a wallet that owns none of the accounts in its ledger's history. The other takes a backup from before the seam and a lost `webhooks.json` together,
which is just what an upgrade with a lost file looks like; only outcomes that end before the wallet starts are affected.

**The tests.** The first two failed without the fix, and passed 3 runs of 3 with it. The third guards the old IDs, and passes either way.
On real processes, 20 of 20 new outcomes had a lost one's ID before the fix, and none after it, in one run each.
