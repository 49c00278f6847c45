# 278. An upgrade posts every old webhook again, some under new IDs, so the endpoint counts the money twice

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: a tester of the fix of bug 62
- Tests: `TestAnUpgradeRepeatsNoWebhookAndLosesNone`

**How it showed.** Five payments were posted as `incoming.paid`, and their sender's wallet left the directory. After an upgrade each came again as `transfer.paid`, under another ID. The endpoint was told of 1,000, and 500 had been paid.

**Promise broken.** guides/application.md: a repeat has the same `webhook-id`.

**Cause.** The fix of bug 62 took a `webhooks.json` of format 1 for lost, so every upgrade started from the beginning. That an old payment can then be read as a transfer is [bug 52](052-history-rewritten.md), which is open: a lost or damaged file still meets it.

**The fix.** A file of format 1 is believed, but not beyond the ledger's last settled escrow, and is saved in format 2 at once.

**What it costs.** It has no checksum, so damage that it took before the upgrade can go unnoticed, as it could then.

**The tests.** Without the fix the test saw the old outcome twice. With it, it passed 5 runs of 5. On real processes the endpoint was told of 500, in 1 run of 1.
